"""How a server comes to know the fleet's erasures, and keeps them.

A cell sees nothing from another server or from the record store until this server has every erasure that the sender
had. So no election, merge or move needs a rule of its own about them.
"""
