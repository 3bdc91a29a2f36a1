"""What a gateway does for its site's watches: it polls the members, and calls the webhook."""
