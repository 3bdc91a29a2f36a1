"""A node's methods that read and write documents."""
