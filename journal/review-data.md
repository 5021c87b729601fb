# Review of the data path

A line-by-line review, by a model that wrote none of the code, of `spec`, `sources`, `models`, `exports`, `client`,
`cli`, `tiles` and `raster` (about 20,000 lines). Nearly every fault was found by reading and then reproduced; each has a
regression test.

## The pattern

The pixel kernels, the stamps and the fetch protocol, which an oracle and a history checker exercise, gave no finding.
The faults were all in inputs that the simulator and the example model never produce: `int32` predictions, classes that
start at 1, mask bands, STAC from a generator, whole SAFE products, dates from pandas. Two of them needed two features
at once (a class table and a wide nodata value; an import and a swath edge), each of which had a passing test.

## Silent wrong results and data loss

| Fault | Cause | Fix |
|---|---|---|
| A mosaic showed nodata as a class | `int32` was narrowed to a palette before it was compared with nodata, so -2^31 became 0 and -9999 became 241 | Compare the stored values |
| A resampled mosaic had -10000 for -9999 | Given `dst_nodata` only, GDAL moves an equal source value by one (seen for `int32`, not for 8 and 16 bits) | Prefill the target, and tell GDAL of no nodata |
| Pixels under an internal mask or alpha band were zeros that won the mosaic | Only the nodata tag was read | Such a file is decoded to floats with NaN |
| One fetch-plan import broke every request outside the scene's swath, and a cell's scenes depended on the region | The file spans its tile, but the archive lists its item only for areas under the swath, so the import stood alone without a mask | A second search covers the imports that the first did not list |
| `scale: 1, offset: 0` on integer reflectance would saturate the cube | STAC generators copy GDAL's defaults, and the profiles believed them | Ignored for integers, kept for floats, refused without `data_type` |
| `class_names: [maize, wheat]` for the classes 1 and 2 called class 1 wheat | Lists were always indexed by value | A list with an element for each class follows the classes |
| `features: [B08, B04]` for a model of another year swapped its inputs | The order check compared whole names, whose dates differ | Compare the bands too |
| A presigned href could be signed again as another file | The item is read again at fetch time, and ids survive reprocessing | The file name must be the planned one |
| A downloaded file could end with bytes of a lost attempt | A second transfer did not truncate | Delete the staged files of a broken transfer |
| `export JOB farm.gpkg` deleted the user's layers, even with `--fields farm.gpkg#fields` | The guard compared paths with the layer suffix | Replace only a GeoPackage that has an export's layers |
| `crs: latlon` selected the datum IGS20 | PROJ matches names approximately | Only authority codes and WKT |

## Other faults

- An error message quoted the signature of a redirected ItemCollection URL.
- A presigned `alternate` href was signed again from the primary `s3://` href, which failed every cell.
- A whole SAFE product could not be imported: `MSK_DETFOO_B04` and `MSK_QUALIT_B04` counted as B04.
- Tracebacks: GeoParquet with a nanosecond date column, a raster in a local CRS, `class_colors` keyed by text label,
  and the years 1 and 9999.

## Two gaps

**`job.open_cube` in float32.** A float32 `scale_factor` would make xarray return float32, but it would multiply in
float32, whereas the model's reader multiplies in float64 and then rounds. Reusing that reader would load Numba on the
laptop. So each variable is wrapped in a lazy cast. The test now requires a prediction to equal the same expression on
`open_cube` exactly, where it had a tolerance.

**Proxies.** `sources/connections.py` serves urllib3 (search, tokens) and `http.client` (transfers). Loopback is always
direct, or `HTTP_PROXY` without `NO_PROXY` would break the demo. The tests cover forwarding and the CONNECT request; a
whole TLS tunnel was checked once with a local proxy and origin.

**Masks and ranges.** The mask fix first walked every TIFF directory. Overviews that `gdaladdo` appends lie
after the pixels, so such files would all have been fetched whole. The second walked only files without a nodata tag, and so
ignored the mask of a file that has both. That was a wrong result, and the first version is back ([known-gaps.md](known-gaps.md)).

## Design

Defined once now: artifact file names and GeoParquet metadata (`spec/artifact_files.py`), solar time, the export
formats, and the base of three error classes with a reason. Removed: `count_cells`, `RemoteObjects.group_by_node`, a
re-export. Renamed: "victims" and "condemned". Of 24 pairs that a text comparison reported, none was logic; the real
twins were found by listing equal top-level names across packages.

## Left as it is

Cropped imports and the STAC export were first listed here; [known-gaps.md](known-gaps.md) has their fixes.

- A file that answers 403 at planning and has no checksum or processing id gets the version of an absent file.
- `Client.sample` replaces a request's whole `sample` section, including `features`.
- Near twins that differ in a needed way: antimeridian splitting (strict for regions, lenient for footprints), the
  transformer caches of `spec` and `raster` (workers must not import pydantic), the two directory walks.
