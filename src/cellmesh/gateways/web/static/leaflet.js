import "./trusted-types.js";

export * from "/leaflet/leaflet-src.esm.js";
