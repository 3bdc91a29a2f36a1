"""Hash-chained audit logs, one per gateway and node."""
