// Shows the records of finished and open queries.
import { createElement, formatCount, formatMillis, formatSize, setText } from "./format.js";

/** Fills the cells that an open query and a record have in common. */
export function updateQueryCells(row, query, userName) {
  setText(row, ".id", query.query_id.slice(0, 8)).href = `#query=${query.query_id}`;
  setText(row, ".user", userName);
  setText(row, ".state", query.state).dataset.state = query.state;
  setText(row, ".rows", formatCount(query.row_count));
  setText(row, ".time", formatMillis(query.elapsed_ms));
  setText(row, ".sql", query.sql.slice(0, 200));
}

export function updateHistoryRow(row, record) {
  updateQueryCells(row, record, record.user_name);
  setText(row, ".submitted", formatInstant(record.submitted_at));
  setText(row, ".scanned", formatWork(record, record.scanned_bytes, formatSize));
}

/** The workers report their work at the end of a query. */
function formatWork(record, value, formatter) {
  return record.state === "RUNNING" ? "pending" : formatter(value);
}

/** Returns the terms and values that say where the time of a query went. */
export function createTimeItems(record) {
  return Object.entries({
    State: `${record.state}, for ${record.user_name}`,
    Submitted: formatInstant(record.submitted_at),
    "Until the last row": formatMillis(record.elapsed_ms),
    Queues: formatMillis(record.queued_ms),
    Planning: formatMillis(record.planning_ms),
    "CPU, all tasks": formatWork(record, record.cpu_ms, formatMillis),
    "Disk, all tasks": formatWork(record, record.disk_ms, formatMillis),
    "Lookups, all tasks": formatWork(record, record.lookup_ms, formatMillis),
    Retries: formatCount(record.retry_count),
    "Client, afterwards": formatMillis(record.client_ms),
    Scanned: formatWork(record, record.scanned_bytes, formatSize),
  }).flatMap(([term, value]) => [createElement("dt", "", term), createElement("dd", "", value)]);
}

function formatInstant(micros) {
  return new Date(micros / 1000).toLocaleString("sv");
}
