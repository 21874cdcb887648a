"""The column encoding of docs/internals/packing.md.

A NumPy call on the rows of one request costs more than its work. So each encoder takes a
two-dimensional array of *segments*, each of which is one column of one request, and returns the
bytes of each segment. journal/python-packing.md has the measurements.
"""
