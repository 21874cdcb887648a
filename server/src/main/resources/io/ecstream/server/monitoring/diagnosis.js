// Derives the header's findings from /status. The model's thresholds are those of deploy/alerts.yml.

import { formatDuration, formatList, formatNumber, formatPercent, formatQuantity, formatRate } from "./formats.js";

export const LATENCY_TARGET_MS = 200;
const STALL_TIMEOUT_MS = 1000;
const RECENT_SAMPLE_COUNT = 5;
const MAX_BACKLOG_RATIO = 0.7;
const MAX_SHIFT = 0.5;
const MAX_DRIFT = 2;
const MAX_CLIPPED_RATIO = 0.01;
const MAX_MISSING_RATIO = 0.99;
const MAX_LISTED_COUNT = 4;

const createFinding = (severity, title, ...sentences) =>
  ({ severity, title, detail: sentences.filter(Boolean).map((sentence) => `${sentence}.`).join(" ") });

export const isFailed = (node) => node.state !== "up";
const selectRole = (nodes, role) => nodes.filter((node) => node.role === role);

export const describeFailures = (nodes, maxCount = MAX_LISTED_COUNT) =>
  formatList(nodes.filter(isFailed).map((node) => `${node.id} on ${node.host} is ${node.state}`), maxCount);

/** Returns, by role, how many more of `nodes` are up than output needs. Processors of any group combine. */
function countSpareNodes(status, nodes = status.nodes) {
  const requiredCounts = {
    source: 1,
    controller: Math.floor(selectRole(status.nodes, "controller").length / 2) + 1,
    sink: 1,
    processor: status.data_piece_count,
  };
  const upNodes = nodes.filter((node) => !isFailed(node));
  return Object.fromEntries(Object.entries(requiredCounts)
    .map(([role, requiredCount]) => [role, selectRole(upNodes, role).length - requiredCount]));
}

function findQuorumFailure(status) {
  return countSpareNodes(status).controller < 0
    ? `The controllers have no quorum: ${describeFailures(selectRole(status.nodes, "controller"))}`
    : null;
}

/** Returns why no source can commit, or null if one can. */
function findInputFailure(status) {
  const sourceNodes = selectRole(status.nodes, "source");
  const reports = status.sources.filter(({ id }) => sourceNodes.some((node) => node.id === id && !isFailed(node)));
  if (reports.some((source) => source.failure === "")) {
    return null;
  }
  const causes = [describeFailures(sourceNodes), ...reports.map(({ id, failure }) => `${id}: ${failure}`)];
  return findQuorumFailure(status) ?? (causes.filter(Boolean).join("; ") || "No source has reported to this sink");
}

/** Returns what retains the most events: missing results, or the subscription with the highest lag. */
function describeBacklog(status) {
  const usage = `The backlog is at ${formatPercent(status.backlog_bytes / status.max_backlog_bytes)} of backlog.max_bytes`;
  const pendingCount = status.committed_count - status.result_count;
  const slowest = status.subscriptions.find((subscription) => !subscription.is_expired);
  return slowest !== undefined && status.result_count - slowest.position > pendingCount
    ? `${usage}: subscription “${slowest.name}” is ${formatQuantity(slowest.lag, "event")} behind`
    : `${usage}, with ${formatQuantity(pendingCount, "event")} to score`;
}

function diagnoseInput(status) {
  const failure = findInputFailure(status);
  if (failure !== null) {
    return createFinding("error", "Events are not accepted", failure);
  }
  const refusing = status.sources.filter((source) => source.refusal_reason !== "");
  if (refusing.length > 0) {
    const causes = new Set(refusing.map(({ id, refusal_reason: reason }) =>
      (reason.includes("backlog.max_bytes") ? describeBacklog(status) : `${id}: ${reason}`)));
    return status.sources.some((source) => source.accepted_per_second > 0)
      ? createFinding("warning", "Some events are refused", ...causes)
      : createFinding("error", "Events are refused", ...causes);
  }
  if (status.backlog_bytes > MAX_BACKLOG_RATIO * status.max_backlog_bytes) {
    return createFinding("warning", "Events may be refused", describeBacklog(status));
  }
  const failures = status.sources.filter((source) => source.failure !== "")
    .map((source) => `${source.id}: ${source.failure}`);
  const rate = status.samples.at(-1)?.accepted_per_second ?? 0;
  return createFinding(failures.length > 0 ? "warning" : "ok", "Events are accepted",
    rate > 0 ? `${formatRate(rate)} events/s` : "None arrive now", ...failures);
}

function findStallCause(status) {
  const otherNodes = status.nodes.filter((node) => node.role !== "processor");
  return findInputFailure(status) ??
    (describeFailures(otherNodes) || describeFailures(status.nodes) || "All nodes are up; check their load and logs");
}

function diagnoseOutput(status) {
  const wait = status.pending_age_ms > LATENCY_TARGET_MS &&
    `The oldest event has waited ${formatDuration(status.pending_age_ms)}`;
  if (status.has_lost_results) {
    return createFinding("error", "Results are lost", `No running node has them; the log of ${status.sink_id} names the offsets`);
  }
  if (countSpareNodes(status).processor < 0) {
    return createFinding("error", "Results have stopped",
      `Fewer than ${status.data_piece_count} processors are up: ${describeFailures(selectRole(status.nodes, "processor"))}`, wait);
  }
  const rate = status.samples.at(-1)?.results_per_second ?? 0;
  if (rate === 0 && (status.pending_age_ms > STALL_TIMEOUT_MS || findInputFailure(status) !== null)) {
    return createFinding("error", "Results have stopped", findStallCause(status), wait);
  }
  if (rate === 0 && !status.is_healthy && !wait) {
    return createFinding("error", "Results have stopped at this sink", `${status.sink_id} reaches no controller with a quorum`);
  }
  const recentSamples = status.samples.slice(-RECENT_SAMPLE_COUNT);
  const latencyMs = Math.max(...recentSamples.map((sample) => sample.latency_p999_ms));
  if (wait || latencyMs > LATENCY_TARGET_MS) {
    return createFinding("warning", "Results are late",
      wait || `The p99.9 of a recent second was ${formatDuration(latencyMs)}`, findStallCause(status));
  }
  return recentSamples.some((sample) => sample.results_per_second > 0)
    ? createFinding("ok", "Results flow", `${formatRate(rate)} results/s`)
    : createFinding("neutral", "No new results", "Every accepted event has its result");
}

function diagnoseTolerance(status) {
  const countTolerated = (nodes) => Math.min(...Object.values(countSpareNodes(status, nodes)));
  const toleratedCount = countTolerated(status.nodes);
  // Processors come last, so that many of them cannot hide another failure.
  const failures = describeFailures(status.nodes.toSorted((a, b) => (a.role === "processor") - (b.role === "processor")));
  if (toleratedCount < 0) {
    return createFinding("error", "Too many nodes have failed", failures);
  }
  const spares = Object.entries(countSpareNodes(status)).map(([role, count]) => formatQuantity(count, role));
  const requiredHosts = [...new Set(status.nodes.map((node) => node.host))]
    .filter((host) => countTolerated(status.nodes.filter((node) => node.host !== host)) < 0);
  return createFinding(failures ? "warning" : "ok",
    toleratedCount === 0 ? "One more failure can stop output" : `Output survives ${formatQuantity(toleratedCount, "more failure")}`,
    failures || "All nodes are up",
    `Spare: ${spares.join(", ")}`,
    requiredHosts.length > 0 && `Output needs host ${formatList(requiredHosts, MAX_LISTED_COUNT)}`);
}

/** Above 1, a figure of the feature exceeds its threshold. */
const computeDeviation = (feature) => Math.max(
  Math.abs(feature.drift) / MAX_DRIFT, feature.clipped_ratio / MAX_CLIPPED_RATIO, feature.missing_ratio / MAX_MISSING_RATIO);

/** Returns the features by descending deviation, each from the source at which it deviates most. */
export function listFeatures(status) {
  const features = status.sources.flatMap((source) => source.features)
    .sort((a, b) => computeDeviation(b) - computeDeviation(a));
  return [...Map.groupBy(features, (feature) => feature.name).values()].map(([highest]) => highest);
}

function listModelWarnings(status, sample) {
  const describeShift = (subject, shift, mean) =>
    Math.abs(shift) > MAX_SHIFT && `The ${subject} has ${shift > 0 ? "risen" : "fallen"} to ${formatNumber(mean)}`;
  const names = listFeatures(status).filter((feature) => computeDeviation(feature) > 1).map(({ name }) => `“${name}”`);
  return [
    describeShift("mean prediction", sample.prediction_shift, sample.mean_prediction),
    describeShift(status.loss === "logistic" ? "label rate" : "mean label", sample.label_shift, sample.mean_label),
    names.length > 0 && `Deviating features: ${formatList(names, MAX_LISTED_COUNT)}`,
  ].filter(Boolean);
}

function diagnoseModel(status) {
  const sample = status.samples.at(-1) ?? { model_loss: null };
  const warnings = listModelWarnings(status, sample);
  if (sample.model_loss === null) {
    return createFinding(warnings.length > 0 ? "warning" : "neutral", "Model quality is unknown",
      "No label has arrived since this sink started", ...warnings);
  }
  const [lossName, baselineName] = status.loss === "logistic" ? ["Log loss", "base rate"] : ["RMSE", "mean label"];
  const comparison = `${lossName} ${formatNumber(sample.model_loss)} against ${formatNumber(sample.baseline_loss)}`;
  const subject = sample.served_ratio === 0 ? "Labels" : `${formatPercent(1 - sample.served_ratio)} of the labels`;
  const evidence = sample.served_ratio === 1
    ? [`${comparison}, by the served predictions`]
    : [comparison, `${subject} carry no served prediction; if they are late, this is too optimistic`];
  if (Number(sample.model_loss) >= Number(sample.baseline_loss)) {
    return createFinding("warning", `Model does not beat the ${baselineName}`, ...warnings, ...evidence);
  }
  return warnings.length > 0
    ? createFinding("warning", "The data has changed", ...warnings, ...evidence)
    : createFinding(sample.served_ratio === 1 ? "ok" : "neutral", `Model beats the ${baselineName}`, ...evidence);
}

/** Returns the findings by element id. */
export const diagnoseCluster = (status) => ({
  input: diagnoseInput(status),
  output: diagnoseOutput(status),
  tolerance: diagnoseTolerance(status),
  model: diagnoseModel(status),
});
