"""C kernels for measured hot spots."""
