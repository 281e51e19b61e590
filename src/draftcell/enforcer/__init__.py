"""A shaper for real phones, which runs on the Linux gateway that their traffic enters by."""
