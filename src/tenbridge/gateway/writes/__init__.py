"""A write at a gateway: admit, parse, send to the shards."""
