"""Archives: STAC search, provider profiles, credentials and transfers."""
