import { callGateway } from "./api.js";
import { renderChart } from "./chart.js";
import {
  filterRows, renderAlert, renderBadge, renderCard, renderChoices, renderCountedLabel, renderEmptyState, renderFilter, renderHeading, renderLoadingState, renderPagedTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatDateTime, formatDuration, formatInteger } from "./format.js";

const PERIODS = [["1h", "1 hour", 3_600_000], ["6h", "6 hours", 21_600_000], ["", "24 hours", 86_400_000]];
const LAG_SAMPLE_INTERVAL_MS = 60_000;
const RELOAD_INTERVAL_MS = 5000;
const MAX_EVENT_COUNT = 5000;

const LAG_CHART = {
  title: "Lag", description: "The slowest shard in each minute", minimumScale: 2000, formatValue: formatDuration, formatTick: formatDuration,
  series: [{ label: "greatest lag", getValue: (sample) => sample.max_lag_ms }],
  findDefaultSample: (samples) => samples.reduce((peak, sample) => (sample.max_lag_ms > peak.max_lag_ms ? sample : peak), samples[0]),
};

const COLUMNS = [
  { title: "Time", renderCell: (event) => createElement("time", { datetime: event.time }, formatDateTime(Date.parse(event.time))) },
  { title: "Kind", renderCell: (event) => renderBadge(event.state ?? event.kind, event.kind) },
  {
    title: "Event",
    renderCell: (event) => [
      createElement("span.crawled", event.message, event.token_name && ` with token ${event.token_name}`, event.error && ` failed: ${event.error}`), " ",
      event.unfinished && renderBadge("pending", "unfinished"),
    ],
  },
  { title: "Duration", isNumeric: true, renderCell: (event) => event.duration_ms && formatDuration(event.duration_ms) },
];

let lastResult;

/** gatewayTime is undefined until the first sample. The browser's clock may be far from the cluster's. */
async function loadEvents(route, signal, gatewayTime) {
  const [, , period] = PERIODS.find(([name]) => name === route.parameters.period) ?? PERIODS.at(-1);
  const endTime = gatewayTime ?? Date.now();
  if (lastResult?.period !== period || Math.abs(endTime - lastResult.range.endTime) >= RELOAD_INTERVAL_MS) {
    const startTime = endTime - period;
    const log = await callGateway("events", { since_time: new Date(startTime).toISOString(), limit: MAX_EVENT_COUNT }, signal);
    const samples = log.lag_samples.map((sample) => ({ ...sample, time_ms: Math.max(Date.parse(sample.time), startTime) }));
    lastResult = { period, events: log.events.toReversed(), range: { samples, startTime, endTime, maxGap: LAG_SAMPLE_INTERVAL_MS } };
  }
  return lastResult;
}

/** "shard 1" selects that shard, also in a list such as "shard 10, 1". Any other filter is a part of the text. */
function filterEvents(route, events) {
  const shardID = /^\s*shard\s+(\d+)\s*$/i.exec(route.parameters.filter ?? "")?.[1];
  if (!shardID) return filterRows(route, events, (event) => [event.message, event.token_name ?? ""]);
  const pattern = new RegExp(`\\bshards? (\\d+, )*${shardID}\\b`);
  return events.filter((event) => pattern.test(event.message));
}

function renderEvents(route, events) {
  const eventsByKind = Map.groupBy(events, (event) => event.kind);
  const kinds = [["", events], ...[...eventsByKind].sort()].map(([kind, { length }]) => [kind, renderCountedLabel(kind.replace("_", " ") || "All", length)]);
  const rows = filterEvents(route, route.parameters.kind ? eventsByKind.get(route.parameters.kind) ?? [] : events);
  return renderCard(events.length === MAX_EVENT_COUNT && `The newest ${formatInteger(MAX_EVENT_COUNT)}`, [renderChoices(route, "kind", kinds), renderFilter(route, "Node, shard or token")],
    rows.length > 0 ? renderPagedTable(COLUMNS, rows, route) : renderEmptyState("No events", "cutwater events lists the last 30 days."));
}

export const eventsPage = {
  title: "Events",
  loadResult: loadEvents,
  reloadsWithSamples: true,
  getChartRange: ({ result }) => result.range,
  render: ({ route, result, resultError, selectedTime }) => [
    renderHeading("Events", "The coordinators record these whether or not a console is open. Admin requests need an admin token.", renderChoices(route, "period", PERIODS)),
    resultError ? renderAlert("critical", "The events could not be read", resultError.message)
      : result ? [renderChart(LAG_CHART, result.range, selectedTime), renderEvents(route, result.events)] : renderLoadingState(),
  ],
};
