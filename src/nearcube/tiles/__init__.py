"""The tile store: source pixels packed by cell group, and the fill that writes them."""
