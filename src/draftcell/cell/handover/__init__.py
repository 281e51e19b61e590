"""When a primary gives its cell to a standby, and to which.

- `rule.py`: would a move help? Pure functions.
- `lag.py`: what does this server itself add to its phones' waits?
- `reach.py`: do phones that cannot ask for a relay still reach a server?
- `successors.py`: which standbys could take the cell, and are they ready?
- `handover.py`: choosing one, asking it, and passing it over if it does not act.
"""
