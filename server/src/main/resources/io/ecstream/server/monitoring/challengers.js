// Compares the challengers with the job's optimizer.

import { formatCount, formatDuration, formatPercent, formatQuantity } from "./formats.js";

const formatLoss = (loss) => (loss === null ? "unknown" : loss.toPrecision(4));

/** Returns a row for each candidate. With late labels, only the delayed loss shows which is best. */
export function listCandidateRows({ candidates, has_late_labels: hasLateLabels }) {
  const readFairLoss = (candidate) => (hasLateLabels ? candidate.delayed_loss : candidate.loss);
  const lowestLoss = Math.min(...candidates.map(readFairLoss).filter((loss) => loss !== null));
  const isDecided = candidates.filter((candidate) => readFairLoss(candidate) === lowestLoss).length === 1;
  return candidates.map((candidate) => [
    candidate.name + (isDecided && readFairLoss(candidate) === lowestLoss ? " (best)" : ""),
    formatLoss(candidate.loss),
    formatLoss(candidate.delayed_loss),
  ]);
}

function describeDelay({ has_late_labels: hasLateLabels, label_delay_ms: delayMs }) {
  if (!hasLateLabels) {
    return "Labels carry no served prediction; if they are late, the loss favours high learning rates";
  }
  return delayMs === null
    ? "Labels are late, but their delay is not yet measured"
    : `Labels are ${formatDuration(delayMs)} late, so compare the delayed loss`;
}

export function describeComparison(challengers) {
  const { label_count: labelCount, first_offset: firstOffset, trained_ratio: trainedRatio, sink_id: sinkId } = challengers;
  return `${sinkId} has trained each on ${formatQuantity(labelCount, "label")} since offset ${formatCount(firstOffset)}, ` +
    `in ${formatPercent(trainedRatio)} of the served model's updates. ${describeDelay(challengers)}`;
}
