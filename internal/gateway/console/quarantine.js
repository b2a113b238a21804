import { filterRows, renderAlert, renderBadge, renderCard, renderEmptyState, renderFilter, renderHeading, renderPagedTable, renderSearchLink } from "./components.js";
import { createElement } from "./dom.js";
import { formatInteger } from "./format.js";

const COLUMNS = [
  { title: "Page", renderCell: (row) => renderSearchLink(row.url) },
  { title: "State", renderCell: (row) => renderBadge(row.quarantined ? "quarantined" : "retrying") },
  { title: "Last error", renderCell: (row) => createElement("code.crawled", row.cause) },
];

function renderRows(route, overview) {
  if (!overview.index) return renderAlert("critical", "The list cannot be read while a shard is unavailable", overview.index_error);
  const rows = filterRows(route, overview.index.blocked_rows, (row) => [row.url, row.cause]);
  if (rows.length > 0) return renderPagedTable(COLUMNS, rows, route);
  return overview.index.blocked_rows.length > 0
    ? renderEmptyState("No page matches", "Change or clear the filter.")
    : renderEmptyState("No page is quarantined", "A page appears here when a worker fails to index it.");
}

export const quarantinePage = {
  title: "Quarantine",
  render({ route, overview }) {
    const { blocked_count: blockedCount, blocked_rows: rows } = overview.index ?? {};
    const title = blockedCount > rows?.length ? `${formatInteger(rows.length)} of ${formatInteger(blockedCount)} failing pages, the oldest of each shard` : "Failing pages";
    return [
      renderHeading("Quarantine", "A page that fails three times is quarantined and retried with backoff, never dropped."),
      renderCard(title, renderFilter(route, "Filter by URL or error"), renderRows(route, overview)),
    ];
  },
};
