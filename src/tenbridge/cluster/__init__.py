"""Provisioning and the local launcher."""
