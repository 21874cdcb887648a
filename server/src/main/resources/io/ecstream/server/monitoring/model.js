// Judges the model and its input. The thresholds are those of deploy/alerts.yml.

import { createFinding, MAX_LISTED_COUNT } from "./findings.js";
import { formatCount, formatList, formatNumber, formatPercent } from "./formats.js";

const MAX_SHIFT = 0.5;
const MAX_DRIFT = 2;
const MAX_CLIPPED_RATIO = 0.01;
const MAX_MISSING_RATIO = 0.99;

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

function diagnoseQuality(status) {
  const sample = status.samples.at(-1) ?? { model_loss: null };
  const warnings = listModelWarnings(status, sample);
  if (sample.model_loss === null) {
    return createFinding(warnings.length > 0 ? "warning" : "neutral", "Model quality is unknown",
      `No label has arrived since this sink started${status.model.is_replaced ? " or the model was replaced" : ""}`, ...warnings);
  }
  const [lossName, baselineName] = status.loss === "logistic" ? ["Log loss", "base rate"] : ["RMSE", "mean label"];
  const comparison = `${lossName} ${formatNumber(sample.model_loss)} against ${formatNumber(sample.baseline_loss)}`;
  const subject = sample.served_ratio === 0 ? "Labels" : `${formatPercent(1 - sample.served_ratio)} of the labels`;
  const evidence = sample.served_ratio === 1
    ? [`${comparison}, by the served predictions${status.model.is_replaced ? ", which an earlier model may have made" : ""}`]
    : [comparison, `${subject} carry no served prediction; if they are late, this is too optimistic`];
  if (Number(sample.model_loss) >= Number(sample.baseline_loss)) {
    return createFinding("warning", `Model does not beat the ${baselineName}`, ...warnings, ...evidence);
  }
  return warnings.length > 0
    ? createFinding("warning", "The data has changed", ...warnings, ...evidence)
    : createFinding(sample.served_ratio === 1 ? "ok" : "neutral", `Model beats the ${baselineName}`, ...evidence);
}

export function diagnoseModel(status) {
  if (status.model === null) {
    return createFinding("neutral", "The model is unknown", `${status.sink_id} has not reached the controllers`);
  }
  const quality = diagnoseQuality(status);
  return status.model.is_frozen
    ? createFinding("warning", "Training is frozen",
      "Labels do not update the model until “ecstream model unfreeze”", `${quality.title}. ${quality.detail.slice(0, -1)}`)
    : quality;
}

export function describeModel({ model, model_version: version }) {
  if (model === null) {
    return "";
  }
  const change = model.last_change;
  const time = change?.time?.replace("T", " ").replace(/(\.\d+)?Z/, " UTC") ?? "not yet in effect";
  return [
    `Model version ${formatCount(version)}`,
    model.is_frozen ? "frozen" : "training",
    `job epoch ${formatCount(model.job_epoch)}`,
    `last change: ${change === null ? "none" : `${change.kind.replace("_", " ")} at offset ${formatCount(change.first_offset)}, ${time}`}`,
  ].join(" · ");
}
