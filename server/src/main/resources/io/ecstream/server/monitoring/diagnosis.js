// Derives the header's findings from /status.

import { describeSlowStage, diagnoseSink, hasRecovered, LATENCY_TARGET_MS } from "./delays.js";
import { createFinding, describeFailures, describeSources, isFailed, listZones, MAX_LISTED_COUNT, selectRole, selectSinks } from "./findings.js";
import { formatDuration, formatList, formatPercent, formatQuantity, formatRate } from "./formats.js";
import { diagnoseModel } from "./model.js";

const STALL_TIMEOUT_MS = 1000;
const MAX_BACKLOG_RATIO = 0.7;

const listRequiredPairs = (status) => status.sink_pairs.filter((pair) => pair.is_required);

/**
 * Returns, by role, how many more of `nodes` are up than output needs. Processors of any group combine,
 * but output needs a sink of each pair.
 */
function countSpareNodes(status, nodes = status.nodes) {
  const requiredCounts = {
    source: 1,
    controller: Math.floor(selectRole(status.nodes, "controller").length / 2) + 1,
    sink: 1,
    processor: status.data_piece_count,
  };
  const upNodes = nodes.filter((node) => !isFailed(node));
  const counts = Object.fromEntries(Object.entries(requiredCounts)
    .map(([role, requiredCount]) => [role, selectRole(upNodes, role).length - requiredCount]));
  const pairCounts = listRequiredPairs(status).map((pair) => selectSinks(upNodes, pair).length - 1);
  return { ...counts, sink: Math.min(counts.sink, ...pairCounts) };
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
  const causes = [describeFailures(sourceNodes), ...describeSources(reports, (source) => source.failure)];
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
    const isBacklogFull = (source) => source.refusal_reason.includes("backlog.max_bytes");
    const causes = [
      refusing.some(isBacklogFull) && describeBacklog(status),
      ...describeSources(refusing.filter((source) => !isBacklogFull(source)), (source) => source.refusal_reason),
    ];
    return status.sources.some((source) => source.accepted_per_second > 0)
      ? createFinding("warning", "Some events are refused", ...causes)
      : createFinding("error", "Events are refused", ...causes);
  }
  if (status.backlog_bytes > MAX_BACKLOG_RATIO * status.max_backlog_bytes) {
    return createFinding("warning", "Events may be refused", describeBacklog(status));
  }
  const failures = describeSources(status.sources.filter((source) => source.failure !== ""), (source) => source.failure);
  const rate = status.samples.at(-1)?.accepted_per_second ?? 0;
  return createFinding(failures.length > 0 ? "warning" : "ok", "Events are accepted",
    rate > 0 ? `${formatRate(rate)} events/s` : "None arrive now", ...failures);
}

function describeExpiredSubscriptions(status) {
  const names = status.subscriptions.filter((entry) => entry.is_expired).map(({ name }) => `“${name}”`);
  return names.length > 0 &&
    `Expired and without results until deleted and created again: ${formatList(names, MAX_LISTED_COUNT)}`;
}

function diagnoseOutput(status) {
  const wait = status.pending_age_ms > LATENCY_TARGET_MS &&
    `The oldest event has waited ${formatDuration(status.pending_age_ms)}`;
  const lossIds = status.has_lost_results ? [status.sink_id] : status.sink_pairs.find((pair) => pair.has_lost_results)?.sink_ids;
  if (lossIds !== undefined) {
    return createFinding("error", "Results are lost", `No running node has them; the log of ${lossIds.join(" or ")} names the offsets`);
  }
  if (countSpareNodes(status).processor < 0) {
    return createFinding("error", "Results have stopped",
      `Fewer than ${status.data_piece_count} processors are up: ${describeFailures(selectRole(status.nodes, "processor"))}`, wait);
  }
  const failedPair = listRequiredPairs(status).find((pair) => selectSinks(status.nodes, pair).every(isFailed));
  if (failedPair !== undefined) {
    return createFinding("error", "Results have stopped",
      `Subscribers need sink pair ${failedPair.number}: ${describeFailures(selectSinks(status.nodes, failedPair))}`, wait);
  }
  const rate = status.samples.at(-1)?.results_per_second ?? 0;
  const inputFailure = findInputFailure(status);
  const findCauses = () => (inputFailure === null ? describeSlowStage(status) : [inputFailure]);
  if (rate === 0 && (status.pending_age_ms > STALL_TIMEOUT_MS || inputFailure !== null)) {
    return createFinding("error", "Results have stopped", ...findCauses(), wait);
  }
  if (rate === 0 && !status.is_healthy && !wait) {
    return createFinding("error", "Results have stopped at this sink", `${status.sink_id} reaches no controller with a quorum`);
  }
  const expired = describeExpiredSubscriptions(status);
  const period = `the last ${status.delays.period_ms / 1000} s`;
  if (wait || status.latency.p999_ms > LATENCY_TARGET_MS) {
    return createFinding("warning", "Results are late",
      wait || `The p99.9 of ${period} is ${formatDuration(status.latency.p999_ms)}`, ...findCauses(), expired);
  }
  const isFlowing = rate > 0 || status.latency.p999_ms !== null;
  const summary = isFlowing ? `${formatRate(rate)} results/s` : "Every accepted event has its result";
  if (expired) {
    return createFinding("warning", "A subscription has expired", expired, summary);
  }
  return isFlowing ? createFinding("ok", "Results flow", summary) : createFinding("neutral", "No new results", summary);
}

const countTolerated = (status, nodes) => Math.min(...Object.values(countSpareNodes(status, nodes)));

function describeFailedZones(status) {
  const upZones = listZones(status.nodes.filter((node) => !isFailed(node)));
  return listZones(status.nodes).filter((zone) => !upZones.includes(zone)).map((zone) => `Zone ${zone} is down`);
}

/** Beside a spare node of each role, the input needs sources or sinks in two zones for its copies. */
function describeRequiredZones(status) {
  const zones = listZones(status.nodes);
  const requiredZones = zones.filter((zone) => {
    const others = status.nodes.filter((node) => node.zone !== zone);
    const holders = [...selectRole(others, "source"), ...selectRole(others, "sink")].filter((node) => !isFailed(node));
    return countTolerated(status, others) < 0 || listZones(holders).length < 2;
  }).filter((zone) => status.nodes.some((node) => node.zone === zone && !isFailed(node)));
  if (requiredZones.length > 0) {
    return `The cluster needs zone ${formatList(requiredZones, MAX_LISTED_COUNT)}`;
  }
  return zones.length > 0 && "The cluster survives the loss of any zone";
}

function diagnoseTolerance(status) {
  const toleratedCount = countTolerated(status, status.nodes);
  // Processors come last, so that many of them cannot hide another failure.
  const failures = describeFailures(status.nodes.toSorted((a, b) => (a.role === "processor") - (b.role === "processor")));
  if (toleratedCount < 0) {
    return createFinding("error", "Too many nodes have failed", ...describeFailedZones(status), failures);
  }
  const spares = Object.entries(countSpareNodes(status)).map(([role, count]) => formatQuantity(count, role));
  const spareProcessorCount = countSpareNodes(status).processor;
  // The first test spares a large fleet the second, which takes time for every node.
  const requiredHosts = [...Map.groupBy(status.nodes, (node) => node.host)]
    .filter(([, members]) => members.length > spareProcessorCount || members.some((node) => node.role !== "processor"))
    .map(([host]) => host)
    .filter((host) => countTolerated(status, status.nodes.filter((node) => node.host !== host)) < 0);
  return createFinding(failures ? "warning" : "ok",
    toleratedCount === 0 ? "One more failure can stop output" : `Output survives ${formatQuantity(toleratedCount, "more failure")}`,
    ...describeFailedZones(status),
    failures || "All nodes are up",
    `Spare: ${spares.join(", ")}`,
    requiredHosts.length > 0 && `Output needs host ${formatList(requiredHosts, MAX_LISTED_COUNT)}`,
    describeRequiredZones(status));
}

/** Returns the findings by element id. */
export function diagnoseCluster(status) {
  const model = diagnoseModel(status);
  const sink = diagnoseSink(status);
  if (sink === null || (sink.severity === "warning" && hasRecovered(status))) {
    const output = diagnoseOutput(status);
    return { input: diagnoseInput(status), output: output.severity === "error" ? output : sink ?? output, tolerance: diagnoseTolerance(status), model };
  }
  // Such a sink misses messages, so it takes running nodes for failed ones.
  const describeUnknown = (title) => createFinding("neutral", title, `${status.sink_id} lacks current reports`);
  return {
    input: findInputFailure(status) === null ? diagnoseInput(status) : describeUnknown("The input is unknown"),
    output: sink,
    tolerance: status.nodes.some(isFailed) ? describeUnknown("The state of the nodes is unknown") : diagnoseTolerance(status),
    model,
  };
}
