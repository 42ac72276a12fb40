"""What the map shows under the radios: offline tiles, a hillshade and GeoJSON overlays."""
