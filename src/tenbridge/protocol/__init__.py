"""Messages and remote methods shared by all processes."""
