"""Pixel code: decode, mask, resample, composite and encode. No network access."""
