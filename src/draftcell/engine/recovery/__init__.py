"""Where a cell's text is cached, so that the loss of any one verifier is made good in time."""
