"""A seeded simulation of the product's routing, hedges and backups on machines that stall."""
