"""A search at a node: route, scan, merge."""
