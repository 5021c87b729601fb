"""Numba kernels. They use raw pointers, so their callers own and size every buffer."""
