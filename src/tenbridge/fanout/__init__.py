"""Hedged requests to interchangeable nodes: from a gateway to sites, and from a node to shards."""
