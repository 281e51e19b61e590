"""The arithmetic of a pass, compiled by Numba for this processor.

Every sum adds its terms in one fixed order, with one rounding each. Vectors and threads only run different sums side
by side. So a token's logits are the same to the last bit in any batch, on any number of threads.
"""
