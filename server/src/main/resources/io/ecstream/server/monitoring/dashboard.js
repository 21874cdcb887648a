// Polls /status and renders it.

import { describeComparison, listCandidateRows } from "./challengers.js";
import { renderCharts } from "./charts.js";
import { diagnoseCluster } from "./diagnosis.js";
import { createElement, replaceContent } from "./elements.js";
import { formatCount, formatDrift, formatDuration, formatPercent } from "./formats.js";
import { describeModel, listFeatures } from "./model.js";
import { renderNodes } from "./nodes.js";

const POLL_INTERVAL_MS = 400;
const REQUEST_TIMEOUT_MS = 2000;
const STALE_AFTER_MS = 2000;
const MAX_TABLE_ROW_COUNT = 8;

function renderFindings(findings) {
  replaceContent("summary", ...Object.entries(findings).map(([id, { severity, title, detail }]) =>
    createElement("section", { id, "data-severity": severity },
      createElement("strong", {}, title),
      createElement("p", {}, detail))));
}

function renderIdentity(status) {
  const links = status.nodes
    .filter((node) => node.role === "sink" && node.id !== status.sink_id && node.http_address !== null)
    .flatMap((node) => [" · ", createElement("a", { href: `//${node.http_address}/` }, `Open ${node.id}`)]);
  replaceContent("identity",
    `${status.sink_id} · ` +
    `code ${status.data_piece_count}+${status.parity_piece_count} · cluster ${status.cluster_id}`, ...links);
}

function renderTable(id, rows) {
  replaceContent(id, ...rows.slice(0, MAX_TABLE_ROW_COUNT).map(([name, ...figures]) =>
    createElement("tr", {},
      createElement("td", { title: name }, name),
      ...figures.map((text) => createElement("td", {}, text)))));
}

function renderChallengers(challengers) {
  document.getElementById("challengers").hidden = challengers === null;
  if (challengers !== null) {
    renderTable("candidates", listCandidateRows(challengers));
    replaceContent("comparison", describeComparison(challengers));
  }
}

function renderStatus(status) {
  renderFindings(diagnoseCluster(status));
  renderIdentity(status);
  replaceContent("model-state", describeModel(status));
  renderCharts(status);
  renderChallengers(status.model?.challengers ?? null);
  renderNodes(status);
  renderTable("subscriptions", status.subscriptions.toSorted((a, b) => b.is_expired - a.is_expired).map((entry) =>
    [entry.name, formatCount(entry.position), entry.is_expired ? "expired" : formatCount(entry.lag)]));
  const omittedCount = status.subscription_count - MAX_TABLE_ROW_COUNT;
  replaceContent("omitted-subscriptions", omittedCount > 0 ? `${formatCount(omittedCount)} more are not shown` : "");
  renderTable("features", listFeatures(status).map((feature) => [
    feature.name, formatDrift(feature.drift), formatPercent(feature.clipped_ratio), formatPercent(feature.missing_ratio),
  ]));
}

/** Returns null if the sink does not answer. */
async function fetchStatus() {
  try {
    const response = await fetch("status", { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return await response.json();
  } catch {
    return null;
  }
}

let renderedUptimeMs = null;
let renderTimeMs = performance.now();
for (;;) {
  const status = await fetchStatus();
  // An unchanged uptime means that the role thread is blocked while the HTTP thread still answers.
  if (status !== null && status.uptime_ms !== renderedUptimeMs) {
    renderStatus(status);
    renderedUptimeMs = status.uptime_ms;
    renderTimeMs = performance.now();
  }
  if (document.body.classList.toggle("stale", performance.now() - renderTimeMs > STALE_AFTER_MS)) {
    const detail = renderedUptimeMs === null
      ? "No figures have arrived."
      : `The figures are at least ${formatDuration(performance.now() - renderTimeMs)} old. Open another sink.`;
    renderFindings({ connection: { severity: "error", title: "This sink does not answer", detail } });
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
