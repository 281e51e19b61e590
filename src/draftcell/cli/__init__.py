"""One file for each command of an operator or a rider. The others are in `lab.commands`."""
