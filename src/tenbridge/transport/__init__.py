"""Mutual-TLS remote calls: frames, connections, deadlines and routing."""
