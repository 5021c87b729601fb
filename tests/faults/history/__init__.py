"""A black-box check of docs/guarantees.md: record what clients see during faults, then check the record."""
