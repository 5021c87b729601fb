"""User models: bundles, adapters and the runner process."""
