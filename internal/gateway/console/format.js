const TIMESTAMP_COUNTER_BITS = 18n;
const integerFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const decimalFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const clockFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });

export const formatInteger = integerFormat.format;
export const formatCompact = compactFormat.format;
/** Returns Unix milliseconds as a local time of day. */
export const formatClock = clockFormat.format;
export const formatDateTime = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" }).format;

export function formatRate(perSecond) {
  return (perSecond < 10 ? decimalFormat : integerFormat).format(perSecond);
}

export function formatCount(count, singular) {
  return `${formatInteger(count)} ${singular}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${decimalFormat.format(byteCount / 1024 ** exponent)} ${units[exponent]}`;
}

export function formatDuration(milliseconds) {
  const units = [["d", 86_400_000, 2], ["h", 3_600_000, 2], ["min", 60_000, 2], ["s", 1000, 1]];
  const [name, length] = units.find(([, length, minimumCount]) => milliseconds >= minimumCount * length) ?? ["ms", 1];
  return `${decimalFormat.format(milliseconds / length)} ${name}`;
}

/** Returns the Unix milliseconds of a cluster timestamp, which is a decimal string, or of a token. */
export function getTimestampTime(timestamp) {
  return Number(BigInt(timestamp.split(".")[0]) >> TIMESTAMP_COUNTER_BITS);
}
