"""What a running process offers its operator: reloading and metrics."""
