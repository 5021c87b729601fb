"""HTTP handlers of the controller."""
