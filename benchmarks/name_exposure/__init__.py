"""What published models reveal of names, and what the designs that hide them cost."""
