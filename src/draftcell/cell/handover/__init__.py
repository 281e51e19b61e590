"""When a primary gives its cell to a standby, and to which.

- `trouble.py`: is this primary failing its phones?
- `reach.py`: do the phones still reach a server?
- `successors.py`: which standbys could take the cell, and are they ready?
- `handover.py`: the decision, for a primary in trouble and for one that moves by choice.
"""
