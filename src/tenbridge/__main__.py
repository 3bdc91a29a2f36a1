"""`python -m tenbridge` is the `tenbridge` command."""

from tenbridge.cli.main import main

main()
