// Polls the coordinator's JSON endpoints while the page is visible, and shows their responses.
import { formatCount, formatSize, formatStateCounts, setText, showError, showList } from "./format.js";
import { createTimeItems, updateHistoryRow, updateQueryCells } from "./history.js";
import { createPlanItems } from "./plan.js";
import { PagedTable } from "./table.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const TOKEN_KEY = "zaffre.token";

const findElement = (selector) => document.querySelector(selector);
const details = findElement("#details");
let selectedQueryId = null;
let refreshTimer;
let refreshNumber = 0;

const queryTable = new PagedTable({
  section: findElement("#queries"),
  template: findElement("#query-row"),
  limit: 20,
  getKey: (query) => query.query_id,
  updateRow: updateQueryRow,
  onChange: refreshPage,
});

const historyTable = new PagedTable({
  section: findElement("#history"),
  template: findElement("#history-row"),
  limit: 20,
  getKey: (record) => record.query_id,
  updateRow: updateHistoryRow,
  onChange: refreshPage,
});

const tableTable = new PagedTable({
  section: findElement("#tables"),
  template: findElement("#table-row"),
  limit: 20,
  getKey: (table) => `${table.schema_name}/${table.table_name}/${table.kind}`,
  updateRow: updateTableRow,
  onChange: refreshPage,
});

const workerTable = new PagedTable({
  section: findElement("#workers"),
  template: findElement("#worker-row"),
  limit: 20,
  getKey: (worker) => worker.id,
  updateRow: updateWorkerRow,
  onChange: refreshPage,
});

/** Returns the JSON body, or throws an Error with the HTTP `status`. */
async function sendRequest(path, method = "GET") {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    method,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = response.status === 204 ? null : await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.error.message), { status: response.status });
  }
  return body;
}

/** Only the latest refresh shows its responses, and schedules the next one. */
async function refreshPage() {
  clearTimeout(refreshTimer);
  const ownNumber = ++refreshNumber;
  const showResponses = await fetchResponses().catch((error) => () => showFailure(error));
  if (ownNumber === refreshNumber) {
    showResponses();
    if (!document.hidden && findElement("#sign-in").hidden) {
      refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
    }
  }
}

/** Returns the function that shows the responses. */
async function fetchResponses() {
  const state = findElement("#queries select").value;
  const historyFilters = { state: findElement("#history .state-filter").value, order: findElement("#history .order").value };
  const [cluster, queryList, history, tables, selection] = await Promise.all([
    sendRequest("v1/cluster"),
    fetchList("v1/queries", queryTable, { state }),
    fetchList("v1/history", historyTable, historyFilters),
    fetchList("v1/tables", tableTable, {}),
    selectedQueryId && fetchSelection(selectedQueryId),
  ]);
  return () => {
    showError(findElement("#request-error"), null);
    setSignedIn(true);
    document.body.classList.remove("outdated");
    showCluster(cluster);
    showQueries(queryList);
    historyTable.showItems(history.queries, history.match_count);
    tableTable.showItems(tables.tables, tables.match_count);
    showDetails(selection);
  };
}

function fetchList(path, { offset, limit, search }, filters) {
  const parameters = Object.entries({ offset, limit, search, ...filters }).filter(([, value]) => value !== "");
  return sendRequest(`${path}?${new URLSearchParams(parameters)}`);
}

/** Only an open query has a plan. */
async function fetchSelection(queryId) {
  const { queries } = await sendRequest(`v1/history?search=${queryId}`);
  const record = queries.find((candidate) => candidate.query_id === queryId);
  const isOpen = ["QUEUED", "RUNNING", "SPOOLED"].includes(record?.state);
  const body = isOpen ? await sendRequest(`v1/queries/${queryId}/plan`).catch(() => null) : null;
  return { record, plan: body?.plan };
}

function showFailure(error) {
  const isUnauthenticated = error.status === 401;
  const isFirstPrompt = isUnauthenticated && !sessionStorage.getItem(TOKEN_KEY);
  const message = error.status ? error.message : `The coordinator does not answer (${error.message})`;
  showError(findElement("#request-error"), isFirstPrompt ? null : message);
  document.body.classList.add("outdated");
  setText(document, "#worker-total", "Unknown");
  setText(document, "#worker-states", "");
  workerTable.showItems([], 0);
  if (isUnauthenticated) {
    sessionStorage.removeItem(TOKEN_KEY);
    setSignedIn(false);
  }
}

function setSignedIn(isSignedIn) {
  findElement("main").hidden = !isSignedIn;
  findElement("#sign-in").hidden = isSignedIn;
  findElement("#sign-out").hidden = !sessionStorage.getItem(TOKEN_KEY);
  if (!isSignedIn) {
    setText(document, "#user", "");
    queryTable.showItems([], 0);
    historyTable.showItems([], 0);
    tableTable.showItems([], 0);
    showList(findElement("#loads"), []);
    showList(findElement("#warnings"), []);
    resetDetails(null);
  }
}

function showCluster({ coordinator_id, ready, user, spool, workers, warnings, loads }) {
  showList(findElement("#warnings"), warnings);
  showList(findElement("#loads"), loads.map(formatLoad));
  setText(document, "#coordinator", ready ? coordinator_id : `${coordinator_id} (not ready for new queries)`);
  setText(document, "#user", user);
  showUsage(findElement("#spool-memory"), "strong", spool.memory_bytes, spool.memory_limit);
  showUsage(findElement("#spool-disk"), "strong", spool.disk_bytes, spool.disk_limit);

  const countsByState = {};
  workers.forEach(({ state }) => (countsByState[state] = (countsByState[state] ?? 0) + 1));
  setText(document, "#worker-total", formatCount(workers.length));
  setText(document, "#worker-states", formatStateCounts(countsByState));

  const search = workerTable.search.toLowerCase();
  const matches = workers
    .filter(({ id, address, state }) => `${id} ${address} ${state}`.toLowerCase().includes(search))
    .sort(compareWorkers);
  workerTable.showItems(matches.slice(workerTable.offset, workerTable.offset + workerTable.limit), matches.length);
}

const compareIds = new Intl.Collator("en", { numeric: true }).compare;

/** Workers that need attention come first. */
function compareWorkers(left, right) {
  return (left.state === "ACTIVE") - (right.state === "ACTIVE") || compareIds(left.id, right.id);
}

function showQueries({ queries, match_count, counts_by_state }) {
  setText(document, "#query-total", formatCount(Object.values(counts_by_state).reduce((sum, count) => sum + count, 0)));
  setText(document, "#query-states", formatStateCounts(counts_by_state));
  queryTable.showItems(queries, match_count);
}

function formatLoad({ command, progress }) {
  return `Running: ${command}, ${formatCount(progress.completed_row_count)} of ${formatCount(progress.row_count)} rows`;
}

/** A query that is closed meanwhile keeps its last plan on the page. */
function showDetails(selection) {
  if (!selection) {
    return;
  }
  const { record, plan } = selection;
  showError(details.querySelector(".error"), record ? record.error_message : "This coordinator has no record of the query");
  if (record) {
    setText(details, ".sql", record.sql);
    details.querySelector(".times").replaceChildren(...createTimeItems(record));
  }
  if (plan) {
    details.querySelector(".tree").replaceChildren(...createPlanItems(plan));
  }
}

function showUsage(parent, selector, usedBytes, limitBytes) {
  setText(parent, selector, `${formatSize(usedBytes)} of ${formatSize(limitBytes)}`);
  parent.querySelector("progress").value = usedBytes / Math.max(1, limitBytes);
}

function updateQueryRow(row, query) {
  updateQueryCells(row, query, query.user);
  row.querySelector("progress").value = query.progress ?? 0;
  setText(row, ".percent", query.progress === null ? "" : `${Math.floor(100 * query.progress)}%`);
  setText(row, ".spool", formatSize(query.spool_bytes));
  const action = ["QUEUED", "RUNNING"].includes(query.state) ? "Cancel" : "Delete";
  setText(row, ".cancel", action).onclick = () => deleteQuery(query, action);
}

function updateWorkerRow(row, worker) {
  setText(row, ".id", worker.id);
  setText(row, ".address", worker.address);
  setText(row, ".state", worker.state).dataset.state = worker.state;
  setText(row, ".threads", formatCount(worker.thread_count));
  setText(row, ".tasks", formatCount(worker.task_count));
  showUsage(row, ".memory", worker.memory_bytes, worker.memory_limit);
}

function updateTableRow(row, table) {
  const format = (value, formatter) => (value === null ? "" : formatter(value));
  setText(row, ".name", `${table.schema_name}.${table.table_name}`);
  setText(row, ".kind", table.kind);
  setText(row, ".owner", table.owner ?? "");
  setText(row, ".rows", format(table.row_count, formatCount));
  setText(row, ".size", format(table.byte_count, formatSize));
  setText(row, ".files", format(table.file_count, formatCount));
  setText(row, ".copies", format(table.replica_count, (count) => `${table.live_replica_count} of ${count}`));
}

/** The address names the selected query, so that it can be shared. */
function followAddress() {
  resetDetails(location.hash.match(/^#query=([\w-]+)$/)?.[1] ?? null);
  refreshPage();
}

function resetDetails(queryId) {
  selectedQueryId = queryId;
  details.hidden = queryId === null;
  setText(details, "h2", `Query ${queryId}`);
  setText(details, ".sql", "");
  details.querySelector(".times").replaceChildren();
  details.querySelector(".tree").replaceChildren();
  showError(details.querySelector(".error"), null);
}

async function deleteQuery(query, action) {
  if (confirm(`${action} query ${query.query_id.slice(0, 8)} of ${query.user}, and discard its rows?`)) {
    await sendRequest(`v1/queries/${query.query_id}`, "DELETE").catch((error) => alert(error.message));
    refreshPage();
  }
}

findElement("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, findElement("#token").value);
  event.target.reset();
  followAddress();
};
findElement("#sign-out").onclick = () => {
  sessionStorage.removeItem(TOKEN_KEY);
  setSignedIn(false);
  refreshPage();
};
details.querySelector(".close").onclick = () => (location.hash = "closed");
window.addEventListener("hashchange", followAddress);
document.addEventListener("visibilitychange", refreshPage);
followAddress();
