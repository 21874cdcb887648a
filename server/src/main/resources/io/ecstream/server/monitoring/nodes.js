// Draws the nodes of /status.

import { createElement, replaceContent } from "./elements.js";
import { describeFailures, isFailed, listZones } from "./findings.js";
import { formatList } from "./formats.js";

const MAX_LISTED_PROCESSOR_COUNT = 24;
const MAX_SMALL_FLEET_SIZE = 60;

function createGroup(group, members, parityPieceCount) {
  const failedCount = members.filter(isFailed).length;
  const zones = listZones(members);
  const state = failedCount === 0 ? "up" : failedCount <= parityPieceCount ? "unresponsive" : "down";
  return createElement("div", { class: "group", "data-state": state },
    createElement("p", {},
      createElement("span", {}, `group ${group}${zones.length === 1 ? ` in ${zones[0]}` : ""}`),
      createElement("span", {}, `${members.length - failedCount}/${members.length} up`)),
    createElement("div", {}, ...members.map((node) => createElement("i", {
      class: "processor", role: "img", title: `${node.id} on ${node.host}: ${node.state}`,
      "data-node": node.id, "data-state": node.state,
    }))));
}

function createBadge(node, pairs) {
  const pair = pairs.length > 1 && pairs.find(({ sink_ids: sinkIds }) => sinkIds.includes(node.id));
  const notes = [node.host, node.zone, pair && `pair ${pair.number}`, node.membership !== "active" && node.membership];
  return createElement("p", { class: "badge", "data-node": node.id, "data-state": node.state },
    isFailed(node) ? `${node.id} ${node.state}` : node.id,
    createElement("small", {}, notes.filter(Boolean).join(" · ")));
}

export function renderNodes(status) {
  const processors = status.nodes.filter((node) => node.role === "processor");
  const groups = [...Map.groupBy(processors, (node) => node.group)];
  const failedProcessors = processors.filter(isFailed);
  replaceContent("fleet-summary",
    `${processors.length - failedProcessors.length} of ${processors.length} up; ` +
    `any ${status.data_piece_count} of a group's ${status.data_piece_count + status.parity_piece_count} suffice`);
  document.getElementById("groups").classList.toggle("small", processors.length <= MAX_SMALL_FLEET_SIZE);
  replaceContent("groups", ...groups.map(([group, members]) => createGroup(group, members, status.parity_piece_count)));
  replaceContent("failed-processors", describeFailures(processors, MAX_LISTED_PROCESSOR_COUNT));
  const hostCounts = [...Map.groupBy(processors, (node) => node.host)]
    .map(([host, members]) => `${members.length} on ${host}`);
  replaceContent("processor-hosts", formatList(hostCounts, MAX_LISTED_PROCESSOR_COUNT));
  replaceContent("nodes", ...status.nodes.filter((node) => node.role !== "processor")
    .map((node) => createBadge(node, status.sink_pairs)));
}
