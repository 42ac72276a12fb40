"""Latest-value cells: the owner that writes them and the replica that reads them."""
