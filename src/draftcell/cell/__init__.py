"""One server's part in its cells: roles, handover and the links to other servers. It does no I/O."""
