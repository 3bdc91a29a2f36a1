"""Writes the frames that a process has queued, in one write per connection."""

from tenbridge._native import framing

Flusher = framing.Flusher
