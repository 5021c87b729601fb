// Polls the HTTP API and renders the replies. Server data enters the page only as text nodes.
import { CellMap, STATES } from "./map.js";

const POLL_INTERVAL_MS = 1000;
const FAILURE_REPORT_INTERVAL_MS = 10000; // While a job runs; the report can be large.
const REQUEST_TIMEOUT_MS = 60000;
const MAX_TABLE_ROWS = 200;

const findElement = (selector) => document.querySelector(selector);
const getFragmentParameter = (name) => new URLSearchParams(location.hash.slice(1)).get(name);
const formatCount = (count) => count.toLocaleString("en");
const map = new CellMap(findElement("#map"), (index) => showCell(index).catch(showError));
const renderedRows = new Map();
let shownJob = {};
let pollTimer;
let pollSequence = 0;

function formatBytes(byteCount) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

async function fetchResource(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) setToken("");
  if (!response.ok) throw new Error((await response.json()).error);
  return response.headers.get("Content-Type").includes("json") ? response.json() : response.arrayBuffer();
}

function setToken(token) {
  sessionStorage.token = token;
  findElement("#sign-in").hidden = Boolean(token);
  findElement("main").hidden = findElement("#sign-out").hidden = !token;
}

function showError(error) {
  findElement("#error").textContent = error?.message ?? "";
}

/** Fill a table, unless it is unchanged: that keeps the viewer's text selection. */
function renderTable(selector, headers, rows, createNode = (value) => value ?? "") {
  const table = findElement(selector), visibleRows = rows.slice(0, MAX_TABLE_ROWS);
  const serialized = JSON.stringify([visibleRows, rows.length]);
  if (renderedRows.get(selector) === serialized) return;
  renderedRows.set(selector, serialized);
  table.replaceChildren();
  table.insertRow().append(...headers.map((textContent) => Object.assign(document.createElement("th"), { textContent })));
  for (const values of visibleRows) {
    const row = table.insertRow();
    values.forEach((value, column) => row.insertCell().append(createNode(value, column)));
  }
  if (rows.length > MAX_TABLE_ROWS) table.createCaption().append(`First ${MAX_TABLE_ROWS} of ${formatCount(rows.length)}`);
  if (!rows.length) table.createCaption().append("None");
}

function renderJobs(jobs, selectedId) {
  const rows = jobs.map(({ job_id, user, kind, state, cells }) => [
    [job_id, job_id === selectedId], user, kind, state, `${formatCount(cells.done)}/${formatCount(cells.total)}`,
  ]);
  const createLink = ([id, isSelected]) => Object.assign(document.createElement("a"), {
    href: `#job=${encodeURIComponent(id)}`, textContent: id, ariaCurrent: isSelected ? "true" : null,
  });
  renderTable("#jobs", ["Job", "User", "Kind", "State", "Done"], rows, (value, column) => (column ? value : createLink(value)));
}

function renderCluster({ nodes, controllers, archives, under_replicated }) {
  const leader = controllers.find((controller) => controller.leader)?.name ?? "none";
  findElement("#cluster-summary").textContent = `Leader: ${leader}. Under-replicated objects: ${formatCount(under_replicated)}.`;
  renderTable("#nodes", ["Node", "State", "Workers", "Objects", "Tiles", "Free"], nodes.map((node) => [
    node.name, node.state, node.worker_count, ...[node.object_bytes, node.tile_bytes, node.free_bytes].map(formatBytes),
  ]));
  renderTable("#archives", ["Source", "State", "Per connection", "Message"], Object.entries(archives).map(
    ([name, { state, bytes_per_second, message }]) => [name, state, bytes_per_second && `${formatBytes(bytes_per_second)}/s`, message],
  ));
}

function renderSummary({ job_id, state, cubes, predictions, progress, error }, states) {
  findElement("#job-title").textContent = `Job ${job_id}: ${state}`;
  findElement("#job-summary").textContent = error ??
    `Cubes: ${formatCount(cubes.built)} built, ${formatCount(cubes.reused)} reused. ` +
    `Predictions: ${formatCount(predictions.built)} built, ${formatCount(predictions.reused)} reused. ` +
    `Fetched: ${formatBytes(progress.bytes_fetched)}, ${formatCount(progress.scenes_pending)} scenes pending.`;
  const counts = STATES.map(() => 0);
  for (const index of states) counts[index]++;
  findElement("#legend").replaceChildren(...STATES.map(({ label, color }, index) => {
    const entry = document.createElement("span");
    entry.textContent = `${formatCount(counts[index])} ${label}`;
    entry.style.borderColor = `rgb(${color})`;
    return entry;
  }));
}

async function updateFailureReport(job, status) {
  const isDue = status.finished_at || performance.now() >= job.nextReportTime;
  if (status.cells.failed === job.reportedFailureCount || !isDue) return;
  const [cells, { granules, searches }] = await Promise.all(
    ["cells?state=failed", "fetch-plan"].map((name) => fetchResource(`${job.path}/${name}`)),
  );
  if (job !== shownJob) return;
  job.reportedFailureCount = status.cells.failed;
  job.nextReportTime = performance.now() + FAILURE_REPORT_INTERVAL_MS;
  findElement("#failure-report").hidden = !cells.length;
  renderTable("#failures", ["Cell", "Reason", "Message"], cells.map((cell) => [cell.cell_id, cell.reason, cell.message]));
  renderTable("#fetch-plan", ["Missing", "Reason", "Cells", "Location"], [
    ...granules.map(({ item_id, asset, reason, cell_ids, href }) => [`${item_id} ${asset}`, reason, cell_ids.length, href]),
    ...searches.map(({ dates, bands, cell_ids, bbox }) => [
      `${bands.join(", ")} from ${dates.start} to ${dates.end}`, "no_imagery", cell_ids.length,
      bbox.map((value) => value.toFixed(4)).join(", "),
    ]),
  ]);
}

async function updateJob(status) {
  if (shownJob.id !== status.job_id) {
    const path = `jobs/${encodeURIComponent(status.job_id)}`;
    shownJob = { id: status.job_id, path, outlineCount: -1, reportedFailureCount: 0, nextReportTime: 0 };
    findElement("#failure-report").hidden = true;
  }
  const job = shownJob, serialized = JSON.stringify(status);
  if (status.finished_at && job.renderedStatus === serialized) return;
  const hasCells = status.kind !== "export" && status.state !== "planning" && status.cells.total > 0;
  const states = new Uint8Array(hasCells ? await fetchResource(`${job.path}/cell-states`) : 0);
  if (job.outlineCount !== states.length) {
    const outlines = new Float32Array(hasCells ? await fetchResource(`${job.path}/cell-outlines`) : 0);
    if (job === shownJob) map.setOutlines(outlines);
    job.outlineCount = outlines.length / 8;
  }
  if (job !== shownJob) return;
  map.setStates(states);
  renderSummary(status, states);
  await updateFailureReport(job, status);
  job.renderedStatus = serialized;
}

async function showCell(index) {
  const job = shownJob;
  if (job.cells?.[index].state !== "done") job.cells = await fetchResource(`${job.path}/cells`);
  const { cell_id, state, reason, message } = job.cells[index];
  findElement("#cell").textContent = [cell_id, state, reason, message].filter(Boolean).join(": ");
}

async function pollCluster() {
  clearTimeout(pollTimer);
  const sequence = ++pollSequence;
  if (sessionStorage.token && !document.hidden) {
    try {
      const [jobs, cluster] = await Promise.all(["jobs", "cluster"].map(fetchResource));
      jobs.sort((first, second) => second.submitted_at - first.submitted_at);
      const requestedId = getFragmentParameter("job");
      const selected = jobs.find((job) => job.job_id === requestedId) ?? jobs.find((job) => job.kind !== "export");
      renderJobs(jobs, selected?.job_id);
      renderCluster(cluster);
      findElement("#job").hidden = !selected;
      if (selected) await updateJob(selected);
      showError(null);
    } catch (error) {
      showError(error);
    }
  }
  if (sequence === pollSequence) pollTimer = setTimeout(pollCluster, POLL_INTERVAL_MS);
}

findElement("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(findElement("#token").value.trim());
  event.target.reset();
  pollCluster();
};
findElement("#sign-out").onclick = () => {
  setToken("");
  location.reload();
};
window.onhashchange = pollCluster;
setToken(sessionStorage.token ?? "");
pollCluster();
