"""The document store, row table and model files."""
