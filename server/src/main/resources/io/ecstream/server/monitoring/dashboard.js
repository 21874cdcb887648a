// Polls /status and renders it. Every string enters the page as a text node or an attribute value.

const POLL_INTERVAL_MS = 400;
const REQUEST_TIMEOUT_MS = 2000;
const STALE_AFTER_MS = 2000;
const MIN_CHART_SPAN_MS = 20_000;
const MAX_LISTED_PROCESSOR_COUNT = 24;
const MAX_SMALL_FLEET_SIZE = 60;

const countFormat = new Intl.NumberFormat("en-US");
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const percentFormat = new Intl.NumberFormat("en-US", { style: "percent", maximumFractionDigits: 1 });

const formatRate = (value) => compactFormat.format(value);
const formatMilliseconds = (value) => `${value.toFixed(value < 100 ? 1 : 0)} ms`;
const formatLoss = (value) => Number(value).toPrecision(3);

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Leaves unchanged content in place, which preserves tooltips and selections. */
function replaceContent(id, ...children) {
  const element = document.getElementById(id);
  const replacement = fillElement(element.cloneNode(false), {}, children);
  if (!replacement.isEqualNode(element)) {
    element.replaceWith(replacement);
  }
}

const PLANS = ["coded", "lookahead", "handoff"];

function describePlanShares(samples) {
  const sumRates = (key) => samples.reduce((sum, sample) => sum + sample[key], 0);
  const rates = PLANS.map((plan) => sumRates(`${plan}_updates_per_second`));
  const total = rates.reduce((sum, rate) => sum + rate);
  const shares = PLANS.map((plan, index) => `${percentFormat.format(rates[index] / total)} ${plan}`);
  return total === 0 ? "No update in this period" : `${shares.join(", ")} in this period`;
}

function listCharts(status) {
  const isLogistic = status.loss === "logistic";
  return [
    {
      id: "throughput", title: "Throughput", format: formatRate,
      series: { results_per_second: "results/s" },
      note: `${countFormat.format(status.result_count)} results in total`,
    },
    {
      id: "latency", title: "Latency", format: formatMilliseconds,
      series: { latency_p50_ms: "median", latency_p99_ms: "p99" },
      note: "From the commit to the results at this sink",
    },
    {
      id: "backlog", title: "Backlog", format: formatBytes,
      series: { backlog_bytes: "retained input and results" },
      note: `${percentFormat.format(status.backlog_bytes / status.max_backlog_bytes)} of ${formatBytes(status.max_backlog_bytes)}`,
    },
    {
      id: "quality", title: "Model quality", format: formatLoss,
      series: { model_loss: isLogistic ? "log loss" : "RMSE", baseline_loss: isLogistic ? "base rate" : "mean label" },
      note: `Model version ${countFormat.format(status.model_version)}; lower is better`,
    },
    {
      id: "plans", title: "Model updates by plan", format: formatRate,
      series: Object.fromEntries(PLANS.map((plan) => [`${plan}_updates_per_second`, `${plan}/s`])),
      note: describePlanShares(status.samples),
    },
    {
      id: "erasures", title: "Erasures", format: formatRate,
      series: { erasures_per_second: "pieces decoded/s", hedges_per_second: "micro-batches hedged/s" },
      note: "Late or lost data pieces, recovered from parity",
    },
  ];
}

/** Returns a line for each run of consecutive samples that have a value. */
function createSeries(samples, key, spanMs, maxValue) {
  const runs = [[]];
  for (const sample of samples) {
    if (Number.isFinite(sample[key])) {
      const ageMs = samples.at(-1).uptime_ms - sample.uptime_ms;
      runs.at(-1).push([100 * (1 - ageMs / spanMs), 100 * (1 - sample[key] / maxValue)]);
    } else {
      runs.push([]);
    }
  }
  return runs.filter((points) => points.length > 0).flatMap((points) => [
    createSvgElement("polygon", { points: [[points[0][0], 100], ...points, [points.at(-1)[0], 100]].join(" ") }),
    createSvgElement("polyline", { points: points.join(" ") }),
  ]);
}

function createChart({ id, title, format, series, note }, samples) {
  const keys = Object.keys(series);
  const spanMs = Math.max(MIN_CHART_SPAN_MS, (samples.at(-1)?.uptime_ms ?? 0) - (samples[0]?.uptime_ms ?? 0));
  const maxValue = Math.max(0, ...keys.flatMap((key) => samples.map((sample) => sample[key])).filter(Number.isFinite));
  const figures = keys.map((key, index) => {
    const value = samples.at(-1)?.[key] ?? null;
    return createElement("p", { class: `series-${index}` },
      createElement("b", {}, value === null ? "–" : format(value)),
      createElement("span", {}, series[key]));
  });
  const lines = keys.map((key, index) =>
    createSvgElement("g", { class: `series-${index}` }, ...createSeries(samples, key, spanMs, maxValue || 1)));
  return createElement("section", { id },
    createElement("h2", {}, title),
    createElement("div", { class: "figures" }, ...figures),
    createElement("p", { class: "scale" }, `max ${format(maxValue)} in ${Math.round(spanMs / 1000)} s`),
    createSvgElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...lines.reverse()),
    createElement("p", { class: "note" }, note));
}

const isFailed = (node) => node.state !== "up";

function createGroup(group, members, parityPieceCount) {
  const failedCount = members.filter(isFailed).length;
  const state = failedCount === 0 ? "up" : failedCount <= parityPieceCount ? "unresponsive" : "down";
  return createElement("div", { class: "group", "data-state": state },
    createElement("p", {},
      createElement("span", {}, `group ${group}`),
      createElement("span", {}, `${members.length - failedCount}/${members.length} up`)),
    createElement("div", {}, ...members.map((node) => createElement("i", {
      class: "processor", role: "img", title: `${node.id}: ${node.state}`,
      "data-node": node.id, "data-state": node.state,
    }))));
}

function renderNodes(status) {
  const processors = status.nodes.filter((node) => node.role === "processor");
  const groups = [...Map.groupBy(processors, (node) => node.group)];
  const failedProcessors = processors.filter(isFailed);
  replaceContent("fleet-summary",
    `${processors.length - failedProcessors.length} of ${processors.length} up; ` +
    `any ${status.data_piece_count} of a group's ${status.data_piece_count + status.parity_piece_count} suffice`);
  document.getElementById("groups").classList.toggle("small", processors.length <= MAX_SMALL_FLEET_SIZE);
  replaceContent("groups", ...groups.map(([group, members]) => createGroup(group, members, status.parity_piece_count)));
  const descriptions = failedProcessors.map((node) => `${node.id} ${node.state}`);
  const omittedCount = descriptions.splice(MAX_LISTED_PROCESSOR_COUNT).length;
  replaceContent("failed-processors", descriptions.join(", ") + (omittedCount > 0 ? `, and ${omittedCount} more` : ""));
  replaceContent("nodes", ...status.nodes.filter((node) => node.role !== "processor").map((node) =>
    createElement("span", { class: "badge", "data-node": node.id, "data-state": node.state },
      isFailed(node) ? `${node.id} ${node.state}` : node.id)));
}

function renderSummary(state, text) {
  document.getElementById("summary").dataset.state = state;
  replaceContent("summary", text);
}

function renderStatus(status) {
  const failedCount = status.nodes.filter(isFailed).length;
  const upProcessorCount = status.nodes.filter((node) => node.role === "processor" && !isFailed(node)).length;
  if (upProcessorCount < status.data_piece_count) {
    renderSummary("down", `Not serving: fewer than ${status.data_piece_count} processors are up`);
  } else if (!status.is_healthy) {
    renderSummary("down", "Not serving: output is stalled or the controllers are unreachable");
  } else if (failedCount > 0) {
    renderSummary("unresponsive", `Serving with ${failedCount} failed ${failedCount === 1 ? "node" : "nodes"}`);
  } else {
    renderSummary("up", "Serving; all nodes are up");
  }
  replaceContent("identity",
    `${status.sink_id}, ${status.is_driving ? "driving" : "standby"} · ` +
    `code ${status.data_piece_count}+${status.parity_piece_count} · cluster ${status.cluster_id}`);
  replaceContent("charts", ...listCharts(status).map((chart) => createChart(chart, status.samples)));
  renderNodes(status);
  replaceContent("subscriptions", ...status.subscriptions.map(({ name, position, lag }) =>
    createElement("tr", {}, ...[name, countFormat.format(position), countFormat.format(lag)]
      .map((text) => createElement("td", {}, text)))));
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
    renderSummary("down", "This sink does not answer; the figures are out of date");
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
