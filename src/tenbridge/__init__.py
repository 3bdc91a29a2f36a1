"""Federated search across sites that keep their documents."""
