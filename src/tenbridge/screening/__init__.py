"""`tenbridge screen`: searches every site for the names and identifiers of a list of customers."""
