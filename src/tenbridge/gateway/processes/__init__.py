"""A gateway's processes. All serve requests; the parent also owns the port, the files and the heartbeats."""
