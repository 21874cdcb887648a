// Finds the stage and the nodes that delay results.

import { createFinding, isFailed, MAX_LISTED_COUNT, selectRole, selectSinks } from "./findings.js";
import { formatDuration, formatList } from "./formats.js";

export const LATENCY_TARGET_MS = 200;
const SLOW_NODE_MS = LATENCY_TARGET_MS / 2;
const SLOW_STAGE_MS = LATENCY_TARGET_MS / 4;
const START_TIMEOUT_MS = 10_000;

/** A slow stage also delays those that are listed after it. `roles` do its work. */
const STAGES = {
  store: { work: "syncing events on two nodes", roles: ["source", "sink"] },
  commit: { work: "ordering events at the controllers", roles: ["controller"] },
  process: { work: "encoding, and the processors' replies", roles: ["source", "processor"] },
  train: { work: "loading events and updating the model", roles: ["source", "sink"] },
  decode: { work: "decoding the replies", roles: [] },
  schedule: { work: "waiting for room to score", roles: ["source", "processor"] },
  queue: { work: "waiting at the source, since input exceeds capacity", roles: [] },
  scoring: { work: "from the commit to the result", roles: ["source", "sink", "processor"] },
};

const isSlow = (node) => node.state === "unresponsive" || (node.state === "up" && node.response_ms > SLOW_NODE_MS);
const findLongest = (times) => times.toSorted((a, b) => b.max_ms - a.max_ms)[0];

/** Of the stages that took at least half as long as the longest, returns the first in STAGES. */
function findSlowStage(status) {
  const times = status.delays.stages.filter((time) => time.name in STAGES && time.max_ms > SLOW_STAGE_MS);
  const minMs = findLongest(times)?.max_ms / 2;
  return Object.keys(STAGES)
    .map((name) => findLongest(times.filter((time) => time.name === name)))
    .find((time) => time?.max_ms >= minMs);
}

/** Omits the failures that the cluster tolerates: up to r processors of a group, and any other node that is down. */
function listDelayingNodes(status, roles) {
  const nodes = status.nodes.filter((node) => roles.includes(node.role));
  const processors = selectRole(nodes, "processor").filter((node) => isFailed(node) || isSlow(node));
  return [
    ...nodes.filter((node) => node.role !== "processor" && isSlow(node)),
    ...[...Map.groupBy(processors, (node) => node.group).values()]
      .filter((members) => members.length > status.parity_piece_count).flat()
      .sort((a, b) => isFailed(a) - isFailed(b)),
  ];
}

function describeSlowHolders(status) {
  const times = status.delays.stages.filter((time) => time.name === "sync" && time.max_ms > SLOW_NODE_MS);
  return [...Map.groupBy(times, (time) => time.node_id).values()].map(findLongest)
    .sort((a, b) => b.max_ms - a.max_ms)
    .map((time) => `${time.node_id} took ${formatDuration(time.max_ms)} to sync`);
}

const describeDelay = (node) =>
  `${node.id} on ${node.host} ${isFailed(node) ? `is ${node.state}` : `took ${formatDuration(node.response_ms)} to answer`}`;

/** Returns the sentences that explain late results. */
export function describeSlowStage(status) {
  const time = findSlowStage(status);
  const [pair] = status.sink_pairs.toSorted((a, b) => b.lag_ms - a.lag_ms);
  // A slow pair delays the stages that wait for room, and only its own sinks time its work.
  if (pair?.lag_ms > Math.max(SLOW_STAGE_MS, ...status.delays.stages.map(({ max_ms: maxMs }) => maxMs / 2))) {
    return [
      `Sink pair ${pair.number} (${pair.sink_ids.join(", ")}) was ${formatDuration(pair.lag_ms)} behind ${status.sink_id}`,
      formatList(selectSinks(status.nodes, pair).filter((node) => isFailed(node) || isSlow(node)).map(describeDelay), MAX_LISTED_COUNT),
      "Its own dashboard names the stage",
    ];
  }
  if (time === undefined) {
    return [
      `No stage took over ${SLOW_STAGE_MS} ms on the nodes that report to ${status.sink_id}`,
      formatList(listDelayingNodes(status, STAGES.scoring.roles).map(describeDelay), MAX_LISTED_COUNT),
    ];
  }
  const { work, roles } = STAGES[time.name];
  // A source's own stall is part of every time that it measured.
  const pause = status.delays.stages
    .find(({ name, node_id: nodeId, max_ms: maxMs }) => name === "pause" && nodeId === time.node_id && maxMs >= time.max_ms / 2);
  const causes = pause !== undefined ? [`${pause.node_id} stalled for ${formatDuration(pause.max_ms)}`] : [
    ...(time.name === "store" ? describeSlowHolders(status) : []),
    ...listDelayingNodes(status, roles).map(describeDelay),
  ];
  return [
    `The slow stage is ${time.name} (${work}): ${formatDuration(time.max_ms)} at ${time.node_id}`,
    formatList(causes, MAX_LISTED_COUNT),
  ];
}

const hasStalled = ({ pause_ms: pauseMs, stages }) => pauseMs > Math.max(LATENCY_TARGET_MS, ...stages.map((time) => time.max_ms / 2));

/** Returns whether this sink's last stall is long enough ago for its view of the nodes to be current. */
export const hasRecovered = ({ delays }) => !delays.is_starting && !delays.is_recovering && hasStalled(delays);

/** Returns why this sink is starting, slow or cut off, or null. */
export function diagnoseSink(status) {
  const { sink_id: sinkId, delays } = status;
  const advice = "Open another sink for the state of the cluster";
  if (delays.is_starting) {
    const controllers = formatList(selectRole(status.nodes, "controller").filter(isFailed).map(describeDelay), MAX_LISTED_COUNT);
    return status.uptime_ms > START_TIMEOUT_MS && controllers
      ? createFinding("error", `${sinkId} cannot finish starting`, `It waits for the controllers: ${controllers}`, advice)
      : createFinding("neutral", `${sinkId} is starting`, "It is connecting to the other nodes", advice);
  }
  const otherNodes = status.nodes.filter((node) => node.id !== sinkId);
  if (hasStalled(delays) && (delays.is_recovering || !otherNodes.every(isFailed))) {
    return createFinding("warning", `${sinkId} is slow`,
      `Its main thread stalled for ${formatDuration(delays.pause_ms)}, which delayed its results`, advice);
  }
  if (otherNodes.every(isFailed)) {
    return createFinding("error", `${sinkId} reaches no other node`, "It is cut off, or they have all stopped", advice);
  }
  return otherNodes.every((node) => isFailed(node) || isSlow(node))
    ? createFinding("warning", `${sinkId} is slow`, "Every node's answers reach it late; check its network link and CPU", advice)
    : null;
}
