"""A shaper for real phones, which runs on the Linux router that their traffic enters by."""
