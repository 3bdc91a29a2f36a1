"""Model versions: signed records, site witnesses and activation."""
