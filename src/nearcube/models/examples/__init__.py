"""Example models, which are submitted as files like any other model."""
