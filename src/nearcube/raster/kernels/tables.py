"""Layouts of the records through which Python describes work to kernels.

Every field has 8 bytes. Addresses refer to arrays that the creator of the record keeps alive.
"""

import numpy as np

NODATA = -32768  # Of int16 planes. Inside the pixel path, float32 planes use -inf.
REJECTED = -1  # Mask state between NODATA and clear, which is any value from 0 on.

UNSIGNED, SIGNED, FLOAT = range(3)  # Values of `LAYER.sample_kind`.
SUCCEEDED, BLOCK_MISSING = -1, -2  # Values of `JOB.status`; any other is the index of a corrupt part.

# Where a pack's bytes are: in memory, else in an open file, else in a file to open.
SOURCE = np.dtype([("descriptor", "i8"), ("data_address", "i8"), ("path_address", "i8")])

# The blocks of one layer in one pack; see `BlockIndex`.
PART = np.dtype([("source", "i8"), ("ids", "i8"), ("offsets", "i8"), ("block_count", "i8")])

LAYER = np.dtype(
    [
        ("parts", "i8"),
        ("part_count", "i8"),
        ("checksum_seed", "i8"),
        ("sample_kind", "i8"),
        ("plane_count", "i8"),  # 16-bit words in a sample.
        ("mask_rule", "i8"),  # 0 for a band.
        ("nodata", "f8"),  # NaN if there is none.
        ("gain", "f8"),
        ("bias", "f8"),
    ]
)

MASK_RULE = np.dtype(
    [
        ("reject_bits", "i8"),
        ("nodata_bits", "i8"),
        ("keep_values", "i8"),  # Of float64.
        ("keep_count", "i8"),  # -1 keeps every value.
        ("nodata_values", "i8"),  # Of float64.
        ("nodata_count", "i8"),
    ]
)

# Target pixel (row, column) is source element `row_offsets[row] + column_offsets[row * map_stride + column]`.
INDEX_MAP = np.dtype(
    [
        ("row_count", "i8"),
        ("stride", "i8"),  # Of the target, a multiple of the lane count. Padding repeats the last column.
        ("row_offsets", "i8"),  # Of int64.
        ("column_offsets", "i8"),  # Of int32.
        ("map_stride", "i8"),  # 0 if all rows have the same column offsets.
        ("is_contiguous", "i8"),  # The column offsets are consecutive.
    ]
)

# A window of a source raster, and how a target plane samples it.
SAMPLING = np.dtype(
    [
        ("index_map", "i8"),
        ("raster_height", "i8"),
        ("raster_width", "i8"),
        ("block_size", "i8"),
        ("top", "i8"),
        ("left", "i8"),
        ("height", "i8"),
        ("stride", "i8"),
        ("needs_fill", "i8"),  # Pixels outside the decoded blocks are read, and must be nodata.
        ("is_streamed", "i8"),  # Each class of target rows samples one row of blocks, and nothing else.
        ("first_block_row", "i8"),
        ("first_block_column", "i8"),
        ("block_row_count", "i8"),
        ("block_column_count", "i8"),
        ("row_classes", "i8"),  # Of int64: each target row's first index into `block_ranges`.
        ("block_ranges", "i8"),  # Of int16[class, column, 4]: row start and end, column start and end.
        ("buffer_reaches", "i8"),  # Of int16: rows that the mask buffer spans at each column distance.
        ("buffer_reach_count", "i8"),
        ("row_fractions", "i8"),  # Of float32: position relative to the nearest centre. 0 if not bilinear.
        ("column_fractions", "i8"),
        ("scratch_size", "i8"),
        ("row_radius", "f8"),  # Of the bilinear kernel, in source pixels.
        ("column_radius", "f8"),
    ]
)

# One layer's contribution to one plane: the pixels that are nodata so far and whose owner is `owner`.
JOB = np.dtype(
    [
        ("sampling", "i8"),  # 0 if no pack has the layer.
        ("mask_sampling", "i8"),  # 0 unless bilinear neighbours are tested against `mask_layer`.
        ("mask_index_map", "i8"),  # From the band's window to the mask's.
        ("layer", "i8"),
        ("mask_layer", "i8"),
        ("plane_offset", "i8"),
        ("owner_offset", "i8"),
        ("owner", "i8"),
        ("is_first", "i8"),  # The plane is uninitialised.
        ("clear_state", "i8"),  # What a mask layer writes for a clear pixel.
        ("flags", "i8"),  # Of uint8: whether each block of `sampling`, then of `mask_sampling`, is read.
        ("status", "i8"),  # This field and the following ones are results.
        ("has_clear", "i8"),  # The plane has a pixel equal to `clear_state`.
        ("has_nodata", "i8"),
    ]
)
