"""`python -m draftcell`, which is how the lab starts its processes."""

from draftcell.cli.main import main

main()
