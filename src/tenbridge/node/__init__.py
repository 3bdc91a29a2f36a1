"""The node process and its worker."""
