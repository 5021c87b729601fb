"""Job-wide outputs: mosaics, tables and STAC collections."""
