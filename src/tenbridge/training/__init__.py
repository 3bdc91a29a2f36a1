"""Federated rounds: local training, aggregation and the release gate."""
