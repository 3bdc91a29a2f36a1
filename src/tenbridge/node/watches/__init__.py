"""A node's part in watches: it stores those of its site, and matches those of all members."""
