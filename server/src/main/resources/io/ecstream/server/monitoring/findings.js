// What the findings of the header have in common.

import { formatList } from "./formats.js";

export const MAX_LISTED_COUNT = 4;

export const createFinding = (severity, title, ...sentences) =>
  ({ severity, title, detail: sentences.filter(Boolean).map((sentence) => `${sentence}.`).join(" ") });

export const isFailed = (node) => node.state !== "up";
export const selectRole = (nodes, role) => nodes.filter((node) => node.role === role);

export const listZones = (nodes) => [...new Set(nodes.map((node) => node.zone).filter(Boolean))];

export const describeFailures = (nodes, maxCount = MAX_LISTED_COUNT) =>
  formatList(nodes.filter(isFailed).map((node) => `${node.id} on ${node.host} is ${node.state}`), maxCount);

export const selectSinks = (nodes, pair) => nodes.filter((node) => pair.sink_ids.includes(node.id));

/** Returns one sentence for each distinct text, so that many sources with one problem take one. */
export const describeSources = (sources, getText) => [...Map.groupBy(sources, getText)]
  .map(([text, members]) => `${formatList(members.map(({ id }) => id), MAX_LISTED_COUNT)}: ${text}`);
