"""The replicated shard log: Raft, recovery and read leases."""
