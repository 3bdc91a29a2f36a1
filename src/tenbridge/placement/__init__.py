"""Moves a site's replicas between its nodes while it serves."""
