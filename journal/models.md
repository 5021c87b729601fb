# Model runners

## Problem

A model must run outside the worker, so that it can crash, hang or leak without harm, and without the cluster's
credentials. But an interpreter that can open a cube costs 1.9 CPU-s: 1.0 s of imports, and 0.9 s to load the
Numba kernel and the modules that xarray imports on its first operation. The example model needs 35 ms a cell.
On 32 workers, start-up would cost 17 times the predictions of a 100-cell job, and the whole 2 s budget of a
one-cell job.

## Options

1. A new interpreter for each worker and model.
2. Fork from the worker. It is free, but the child inherits the worker's memory and descriptors. Not built.
3. **One fork server for each node**, executed with a clean environment, which imports once and never runs a
   user's code. Chosen.
4. A further fork server for each model, forking after the model has loaded, so that runners share weights. Not
   built: a user's imports may start threads or a GPU context, which do not survive a fork.

`python -m benchmarks.model_runner MODEL`: 100 cells of 600 x 550 px, 2 bands and 18 steps, on 32 runners. CPU-s
of all processes, the fork server's own 2 s included, although a node pays that once at boot. Three alternating
runs on a shared machine at a load of 40 to 70, where a warm cell drifted from 33 to 70 ms. Each row removes
one thing from the chosen design.

| Removed | Model | With | Without |
|---|---|---|---|
| The shared server (option 1, `--private-servers`) | crop | 11.5, 13.0, 13.1 | 75.1, 84.2, 85.7 |
| A first xarray operation in the server | crop | the same | 21.8, 26.2, 26.2 |
| High malloc thresholds | crop | 10.9, 12.6, 13.2 | 12.7, 17.5, 18.0 |
| `gc.freeze` before the fork | crop | the same | 10.9, 13.8, 13.6 |
| Importing scikit-learn in the server, on first use | linear.joblib | 17.4, 18.9, 15.6 | 57.9, 56.2, 60.0 |

- Importing xarray is not enough: its first operation imports more, for 0.3 to 0.4 s in every runner.
- `gc.freeze` gains nothing measurable in so short a job. A runner's first full collection shows the gain: 1 ms
  and 1 MiB of unshared memory, against 190 to 209 ms and 53 MiB.
- A cell on a new runner takes 130 to 330 ms, against 1,700 to 2,100 ms with option 1.
- A new runner still costs about 90 ms more than a warm one, which for 32 runners is close to the 3.5 CPU-s of
  the example's 100 predictions. Opening PROJ's database for the COG header took 25 ms. The rest is spread over
  the first use of every buffer, as page faults would be.

## Cost of a cell

Reading, verifying and decoding the 36 planes takes about 17 ms, and encoding the COG 2 ms: the floor for any
model. Warm runner, ms, one run each:

| Model | First version | Now |
|---|---|---|
| Example | 37 | unchanged |
| Logistic regression, joblib | 90 | unchanged |
| Logistic regression, ONNX | 210 | 86 |
| Forest of 20 trees, joblib | 209 | unchanged |
| Forest of 20 trees, ONNX | 373 | 285 |

The load rose from 30 to 40 between the columns.

- Tried and reverted: passing feature-major batches, to save a transposition of 19 ms a cell. The linear model
  fell from 90 to 71 ms, but the forest's inference rose from 178, 181, 180 (copy included) to 207, 189, 211.
  The copy is paid once and the strided reads by every tree, and real forests have more trees than this one.
- onnxruntime runs a classifier's ZipMap node even when its output is not requested. Inference alone, linear and
  forest: 95 and 338 ms. With `only_execute_path_to_fetches`, which failed to help: 85 and 364. With the node
  removed: 18 and 280. It is now replaced by an identity at load.

## Large arrays

With 48 dates, `perf` put 40% of one job's CPU, over all processes, in the kernel's clearing of new pages. A band of more than 25
full-size steps exceeds the 32 MiB mmap threshold, so each cell mapped and faulted it in again. The benchmarks above had 18 and 24 steps.
Runners now raise the threshold. Their kernel time in a job's second and third run fell from 91 and 236 to 11 and 19 ms a cell.

The threshold is at most a sixteenth of the model's memory limit, so that fragmentation stays small beside it. Between cells a runner
keeps at most a quarter of its share of the node's memory, or 256 MiB, and nothing after 2 idle seconds. So each runner's first cell
of a job still pays: with 4 cells a runner, a first run had 103 ms a cell before and 119 after.

## Decisions for correctness

- **Bundles are uncompressed MessagePack.** Compressed bytes vary between library releases, which would change a
  model's digest. The format cannot express links, modes or times, so extraction only validates paths.
- **A runner belongs to a whole model specification**, not to a bundle: a model that caches its `params` in a
  global would otherwise answer for another job's stamp. A worker keeps four, and an idle one exits after two
  minutes. The weights in idle runners are outside the node's memory admission.
- **Memory has two limits.** `RLIMIT_DATA` gives a `MemoryError` with a traceback at once, but misses shared
  mappings and the sum over child processes. A poll of the process tree every 0.5 s covers those, and costs
  nothing for shorter cells. A cell that exhausts a used runner is repeated in a new one, so a leak fails no cell.
- **A paused node is not a slow model.** Each wait adds at most the poll interval to the elapsed time.
- **A damaged cube is not a model error.** The reader records the failure, so a model that catches every
  exception cannot turn it into a prediction.
- **Library metadata can lie.** After an upgrade, the fork server has the old code in memory and the new version
  on disk. Such a library is refused until the node restarts.
- **ONNX gets no NaN by default**, because its operators do not reject it and would return an arbitrary class.
- **Features are named by date**, so a longer cube leaves a trained model's inputs in place.
- **Samples are clipped to the cell's UTM zone.** Cells are built whole, so a field on a zone boundary would
  otherwise appear twice in the training table.
- Failed: keeping only the last 3,000 bytes of output. After a segmentation fault, Python lists every extension
  module, which displaced the model's stack. The list and the runner's own frames are now removed first.
