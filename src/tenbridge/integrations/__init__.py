"""Adapters to other frameworks. Each needs its optional extra."""
