"""Designs that were measured and not chosen."""
