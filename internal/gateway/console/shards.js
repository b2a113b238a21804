import { callGateway } from "./api.js";
import {
  PAGE_SIZE, renderAlert, renderBadge, renderCard, renderChoices, renderCountedLabel, renderEmptyState, renderFilter,
  renderHeading, renderLoadingState, renderPager, renderTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatInteger } from "./format.js";
import { formatRoute, getOffset } from "./route.js";

const SHARD_STATES = ["unavailable", "degraded", "moving", "healthy"];

function renderReplicas(shard) {
  const renderReplica = (name, role) => createElement(`a.replica.${role}`, { href: formatRoute("nodes", { filter: name }), title: role }, name);
  return [
    shard.replicas.map((name) => renderReplica(name, shard.available && name === shard.leader ? "leader" : "follower")),
    shard.learners?.map((name) => renderReplica(name, "learner")),
  ];
}

const COLUMNS = [
  { title: "Shard", renderCell: (shard) => shard.id },
  { title: "State", order: "state", renderCell: (shard) => renderBadge(shard.state) },
  { title: "Start key", order: "key", renderCell: (shard) => createElement("code.key", { title: `${shard.start} to ${shard.end}` }, shard.start || "(first)") },
  { title: "Replicas, leader in bold", renderCell: renderReplicas },
  { title: "Data", order: "size", isNumeric: true, renderCell: (shard) => formatBytes(shard.size_bytes) },
  { title: "Rows/s", order: "load", isNumeric: true, renderCell: (shard) => (shard.available ? formatInteger(shard.rows_per_second) : "–") },
  { title: "Locks", order: "locks", isNumeric: true, renderCell: (shard) => (shard.available ? formatInteger(shard.lock_count) : "–") },
];

function renderShards({ route, result, resultRoute, resultError }) {
  if (!result) return resultError ? renderAlert("critical", "The shards could not be listed", resultError.message) : renderLoadingState();
  if (result.match_count === 0) return renderEmptyState("No shard matches", "The filter is a shard's number, a store's whole name, or a key prefix, such as ", createElement("code", "pg:com.example"));
  return [renderTable(COLUMNS, result.shards, route, route.parameters.order ?? "key"), renderPager(resultRoute, result.shards.length, result.match_count)];
}

export const shardsPage = {
  title: "Shards",
  reloadsWithSamples: true,
  loadResult(route, signal) {
    const { filter, state, order } = route.parameters;
    return callGateway("shards", { filter: filter?.trim(), state, order, offset: getOffset(route), limit: PAGE_SIZE }, signal);
  },
  render(state) {
    const totals = state.overview.shards;
    const choices = [["", renderCountedLabel("all", totals.count)], ...SHARD_STATES.map((name) => [name, renderCountedLabel(name, totals.count_by_state[name] ?? 0)])];
    return [
      renderHeading("Shards", "Each shard is a range of keys, table:row, and one Raft group."),
      renderCard(null, [renderChoices(state.route, "state", choices), renderFilter(state.route, "Filter by shard, store or key prefix")], renderShards(state)),
    ];
  },
};
