const countFormat = new Intl.NumberFormat("en-US");
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const driftFormat = new Intl.NumberFormat("en-US",
  { minimumFractionDigits: 2, maximumFractionDigits: 2, signDisplay: "negative" });
const percentFormat = new Intl.NumberFormat("en-US", { style: "percent", maximumFractionDigits: 1 });

export const formatCount = (value) => countFormat.format(value);
export const formatDrift = (value) => driftFormat.format(value);
export const formatRate = (value) => compactFormat.format(value);
export const formatPercent = (value) => percentFormat.format(value);
export const formatNumber = (value) => Number(value).toPrecision(3);
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatDuration(milliseconds) {
  if (milliseconds < 1000) {
    return `${milliseconds.toFixed(milliseconds < 10 ? 1 : 0)} ms`;
  }
  const seconds = milliseconds / 1000;
  return seconds < 600 ? `${seconds.toFixed(seconds < 10 ? 1 : 0)} s` : `${formatCount(Math.floor(seconds / 60))} min`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

export function formatList(texts, maxCount) {
  const omittedCount = texts.length - maxCount;
  return texts.slice(0, maxCount).join(", ") + (omittedCount > 0 ? `, and ${omittedCount} more` : "");
}
