"""A search at the gateway: admit, batch, encode, scatter, merge, fetch."""
