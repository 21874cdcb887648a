// What the findings of the header have in common.

import { formatList } from "./formats.js";

export const MAX_LISTED_COUNT = 4;

export const createFinding = (severity, title, ...sentences) =>
  ({ severity, title, detail: sentences.filter(Boolean).map((sentence) => `${sentence}.`).join(" ") });

export const isFailed = (node) => node.state !== "up";
export const selectRole = (nodes, role) => nodes.filter((node) => node.role === role);

export const describeFailures = (nodes, maxCount = MAX_LISTED_COUNT) =>
  formatList(nodes.filter(isFailed).map((node) => `${node.id} on ${node.host} is ${node.state}`), maxCount);
