"""The assets of a Sentinel-2 L2A scene and the spectra from which their pixels are mixed."""

from typing import NamedTuple

MASK_BAND = "SCL"
COARSEST_FACTOR = 6


class Band(NamedTuple):
    """One asset. Reflectances are in units of 0.0001."""

    asset: str
    factor: int  # Pixel size relative to the finest bands.
    wavelength: float = 0.0  # Micrometres.
    soil: int = 0
    vegetation: int = 0
    water: int = 0

    def scale_block_size(self, finest_block_size: int) -> int:
        """Return the band's TIFF block size, given that of the finest bands."""
        return finest_block_size // min(self.factor, 4)


BANDS = {
    "B01": Band("coastal", 6, 0.443, 700, 250, 350),
    "B02": Band("blue", 1, 0.49, 900, 300, 400),
    "B03": Band("green", 1, 0.56, 1250, 650, 450),
    "B04": Band("red", 1, 0.665, 1600, 320, 280),
    "B05": Band("rededge1", 2, 0.704, 1850, 1000, 230),
    "B06": Band("rededge2", 2, 0.74, 2050, 3200, 140),
    "B07": Band("rededge3", 2, 0.783, 2200, 4200, 120),
    "B08": Band("nir", 1, 0.842, 2350, 4500, 90),
    "B8A": Band("nir08", 2, 0.865, 2450, 4600, 80),
    "B09": Band("nir09", 6, 0.945, 2500, 4550, 60),
    "B11": Band("swir16", 2, 1.61, 3200, 1900, 40),
    "B12": Band("swir22", 2, 2.19, 2700, 850, 30),
    MASK_BAND: Band("scl", 2),
}
