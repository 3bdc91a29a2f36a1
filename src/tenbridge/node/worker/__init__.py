"""The worker process, and the node's client of it."""
