"""The data folder and the cell records."""
