import { renderChart } from "./chart.js";
import { renderAlert, renderCard, renderChoices, renderHeading, renderStatistics, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration, formatInteger, formatRate } from "./format.js";
import { isStoreSilent, listProblems } from "./health.js";
import { formatRoute } from "./route.js";

const PERIODS = [["", "1 min", 60_000], ["5m", "5 min", 300_000], ["15m", "15 min", 900_000]];
// A sample can take this much longer than its interval while a shard is unavailable.
const MAX_SAMPLE_DELAY_MS = 3000;

const CHARTS = [
  {
    title: "Ingest rate", description: "Page changes per second", minimumScale: 4, formatValue: formatRate, formatTick: formatCompact,
    series: [
      { label: "ingested", getValue: (sample) => sample.per_second?.ingested },
      { label: "indexed", getValue: (sample) => sample.per_second?.indexed },
    ],
  },
  {
    title: "Freshness", description: "Every older change is in the core views", minimumScale: 1000, formatValue: formatDuration, formatTick: formatDuration,
    series: [{ label: "watermark lag", getValue: (sample) => sample.lag_ms }],
  },
  {
    title: "Backlog", description: "Committed and waiting to be indexed", minimumScale: 4, formatValue: formatInteger, formatTick: formatCompact,
    series: [{ label: "pages", getValue: (sample) => sample.backlog }],
  },
  {
    title: "Conflicts", description: "Against committed transactions, per second", minimumScale: 4, formatValue: formatRate, formatTick: formatCompact,
    series: [
      { label: "commits", getValue: (sample) => sample.per_second?.commits },
      { label: "conflicts", getValue: (sample) => sample.per_second?.conflicts },
    ],
  },
];

function getChartRange({ route, overview, samples }) {
  const [, , period] = PERIODS.find(([name]) => name === route.parameters.period) ?? PERIODS[0];
  const endTime = samples.at(-1).time_ms;
  const shownSamples = samples.filter((sample) => sample.time_ms >= endTime - period);
  return { samples: shownSamples, startTime: endTime - period, endTime, maxGap: 3 * overview.interval_ms + MAX_SAMPLE_DELAY_MS };
}

function renderSummary({ stores, coordinators, workers, shards, index }) {
  const formatFraction = (count, total) => `${formatInteger(count)} / ${formatInteger(total)}`;
  const { unavailable = 0, degraded = 0, moving = 0 } = shards.count_by_state;
  const upCoordinatorCount = coordinators.filter((coordinator) => coordinator.state !== "down").length;
  const quarantinedCount = index?.quarantined_count;
  return renderStatistics([
    {
      label: "Stores live", value: formatFraction(stores.filter((store) => store.state === "live").length, stores.filter((store) => store.state !== "drained").length), href: formatRoute("nodes"),
      detail: `${formatCount(upCoordinatorCount, "coordinator")}, ${formatCount(workers.length, "worker")}`, severity: stores.some(isStoreSilent) ? "warning" : undefined,
    },
    {
      label: "Shards available", value: formatFraction(shards.count - unavailable, shards.count), href: formatRoute("shards"),
      detail: `${formatInteger(degraded)} degraded, ${formatInteger(moving)} moving`, severity: unavailable > 0 ? "critical" : undefined,
    },
    { label: "Data", value: formatBytes(shards.size_bytes), detail: "in one replica", href: formatRoute("shards", { order: "size" }) },
    {
      label: "Locks", value: unavailable > 0 ? "–" : formatInteger(shards.lock_count), href: formatRoute("shards", { order: "locks" }),
      detail: unavailable > 0 ? `unknown in ${formatCount(unavailable, "shard")}` : "rows being committed",
    },
    {
      label: "Quarantined", value: index ? formatInteger(quarantinedCount) : "–", href: formatRoute("quarantine"),
      detail: index ? `${formatCount(index.blocked_count - quarantinedCount, "other page")} retrying` : "unknown", severity: quarantinedCount > 0 ? "warning" : undefined,
    },
  ]);
}

const JOB_COLUMNS = [
  { title: "Job", renderCell: (job) => job.name },
  { title: "Phase", renderCell: (job) => job.phase },
  { title: "Done", renderCell: (job) => (job.unit ? `${Math.floor(100 * job.fraction)}%` : "–") },
  { title: "Rate", renderCell: formatJobRate },
  { title: "Time left", renderCell: (job) => (job.remaining_ms ? formatDuration(job.remaining_ms) : "–") },
];

function formatJobRate({ rate, unit }) {
  if (!unit) return "–";
  return unit === "bytes" ? `${formatBytes(rate)}/s` : `${formatRate(rate)} ${unit}/s`;
}

export const overviewPage = {
  title: "Overview",
  getChartRange,
  render(state) {
    const range = getChartRange(state);
    return [
      renderHeading("Overview", `The whole cluster, sampled every ${formatDuration(state.overview.interval_ms)} while a console is open.`,
        renderChoices(state.route, "period", PERIODS)),
      createElement("div.alerts", listProblems(state.overview).map(({ severity, title, explanation, href }) =>
        renderAlert(severity, createElement("a", { href }, title), explanation))),
      renderSummary(state.overview),
      state.overview.jobs && renderCard("Jobs", null, renderTable(JOB_COLUMNS, state.overview.jobs)),
      createElement("div.charts", CHARTS.map((chart) => renderChart(chart, range, state.selectedTime))),
    ];
  },
};
