"""A discrete-event simulation of the `consortium` profile."""
