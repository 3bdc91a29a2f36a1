"""Loads exported files into a site: readers, column mapping, chunking, resumption and case replacement."""
