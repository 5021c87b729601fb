"""A simulated archive: a STAC API and COGs generated from a seed."""
