import {
  filterRows, getSeverity, renderBadge, renderCard, renderChoices, renderCountedLabel, renderEmptyState, renderFilter,
  renderHeading, renderPagedTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatDuration, formatInteger } from "./format.js";
import { isStoreReporting } from "./health.js";
import { changeRoute, formatRoute } from "./route.js";

const STORE_STATES = ["lost", "dead", "suspect", "unknown", "draining", "live", "drained"];
// The grid helps only when the table does not show all stores at a glance.
const MIN_GRID_STORE_COUNT = 12;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function createTextColumn(title, order, getText, renderText = (text) => text || "–") {
  return { title, order, getText, renderCell: (node) => renderText(getText(node)), compare: (first, second) => compareNames(getText(first), getText(second)) };
}

function createNumericColumn(title, order, getValue, formatValue = formatInteger) {
  return { title, order, isNumeric: true, renderCell: (node) => formatValue(getValue(node)), compare: (first, second) => getValue(second) - getValue(first) };
}

const ADDRESS_COLUMN = createTextColumn("Address", "address", (node) => node.address, (address) => createElement("code", address));
const MEMORY_COLUMN = createNumericColumn("Peak memory", "memory", (node) => node.usage.peak_resident_bytes, (size) => (size ? formatBytes(size) : "–"));

// Each key is a field of the overview. The first column names a node.
const COLUMNS_BY_ROLE = new Map(Object.entries({
  stores: [
    createTextColumn("Name", "name", (store) => store.name,
      (name) => createElement("a", { href: formatRoute("shards", { filter: name }), title: "List its shards" }, name)),
    {
      ...createTextColumn("State", "state", (store) => store.state, renderBadge),
      compare: (first, second) => STORE_STATES.indexOf(first.state) - STORE_STATES.indexOf(second.state),
    },
    ADDRESS_COLUMN,
    createTextColumn("Failure domain", "domain", (store) => store.failure_domain),
    createNumericColumn("Replicas", "replicas", (store) => store.replica_count),
    createNumericColumn("Leaders", "leaders", (store) => store.leader_count),
    createNumericColumn("Data", "size", (store) => store.size_bytes, formatBytes),
    createNumericColumn("Rows/s", "load", (store) => (isStoreReporting(store) ? store.rows_per_second : -1), (load) => (load < 0 ? "–" : formatInteger(load))),
    MEMORY_COLUMN,
    createNumericColumn("Uptime", "uptime", (store) => (isStoreReporting(store) ? store.uptime_ms : 0),
      (uptime) => (uptime ? formatDuration(uptime) : "–")),
  ],
  workers: [
    createTextColumn("Name", "name", (worker) => worker.name),
    createTextColumn("State", "state", (worker) => (worker.store_count > 0 ? "active" : "standby"), renderBadge),
    createNumericColumn("Stores served", "stores", (worker) => worker.store_count),
    createNumericColumn("Load", "load", (worker) => worker.load, (load) => `${formatInteger(100 * load)}%`),
    createNumericColumn("Pages repeated", "repeated", (worker) => worker.repeated_rows),
    MEMORY_COLUMN,
  ],
  coordinators: [
    ADDRESS_COLUMN,
    createTextColumn("State", "state", (coordinator) => coordinator.state + (coordinator.stall_cause ? ", stalled" : ""),
      (text) => renderBadge(text.split(", ").at(-1), text)),
    createTextColumn("Node ID", "id", (coordinator) => coordinator.id, (id) => createElement("code", id)),
    MEMORY_COLUMN,
  ],
}));

// The table has the same stores for the keyboard and for screen readers.
function renderStoreGrid(route, stores) {
  return createElement("div.store-grid", { "aria-hidden": "true" }, stores.length >= MIN_GRID_STORE_COUNT && stores.map((store) =>
    createElement(`a.${getSeverity(store.state)}`, { href: changeRoute(route, { filter: store.name, offset: 0 }), title: `${store.name}: ${store.state}`, tabindex: -1 })));
}

export const nodesPage = {
  title: "Nodes",
  render({ route, overview }) {
    const role = COLUMNS_BY_ROLE.has(route.parameters.role) ? route.parameters.role : "stores";
    const columns = COLUMNS_BY_ROLE.get(role);
    const sortColumn = columns.find((column) => column.order === route.parameters.order) ?? columns[0];
    const nodes = overview[role].toSorted(columns[0].compare);
    // A link to store-1 must not also select store-10.
    const namedNodes = nodes.filter((node) => columns[0].getText(node) === route.parameters.filter);
    const matches = namedNodes.length > 0 ? namedNodes : filterRows(route, nodes, (node) => columns.flatMap((column) => column.getText?.(node) ?? []));
    const choices = [...COLUMNS_BY_ROLE.keys()].map((name) => [name, renderCountedLabel(name, overview[name].length)]);
    return [
      renderHeading("Nodes", "Stores hold the shards, workers index the pages, and coordinators allocate timestamps and place the replicas."),
      renderCard(null, [renderChoices({ name: route.name, parameters: {} }, "role", choices, role), renderFilter(route, "Filter by name, state or address")],
        renderStoreGrid(route, role === "stores" ? nodes : []),
        matches.length > 0 ? renderPagedTable(columns, matches.sort(sortColumn.compare), route, sortColumn.order)
          : nodes.length > 0 ? renderEmptyState("No node matches", "Change or clear the filter.")
          : renderEmptyState(`No ${role} are running`, "Start one with ", createElement("code", `cutwater ${role.slice(0, -1)}`), ".")),
    ];
  },
};
