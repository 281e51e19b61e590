"""A server's data folder: checksummed files that only grow, in a folder for each cell."""
