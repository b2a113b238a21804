import { callGateway } from "./api.js";
import {
  renderAlert, renderCard, renderChoices, renderEmptyState, renderFilter, renderHeading, renderLoadingState, renderPagedTable, renderSearchLink, createCountColumn,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatClock, getTimestampTime } from "./format.js";
import { renderRankingLag } from "./ranking_lag.js";
import { pinRoute } from "./route.js";

const ROW_LIMIT = 500;

const URL_COLUMNS = [
  { title: "URL", renderCell: (row) => renderSearchLink(row.target) },
  { title: "Top anchor", renderCell: (row) => createElement("span.crawled", row.anchors[0]?.text) },
  createCountColumn("Referring domains", "referring_domains"), createCountColumn("External inlinks", "external_inlinks"), createCountColumn("Followed", "followed_external_inlinks"),
];

const LISTS = [
  { name: "", label: "URLs", endpoint: "top/urls", columns: URL_COLUMNS },
  { name: "absent", label: "Not crawled", endpoint: "top/urls", state: "absent", columns: URL_COLUMNS },
  { name: "gone", label: "Broken links", endpoint: "top/urls", state: "gone", columns: URL_COLUMNS },
  {
    name: "domains", label: "Domains", endpoint: "top/domains",
    columns: [
      { title: "Domain", renderCell: (row) => renderSearchLink(row.domain) },
      createCountColumn("Referring domains", "referring_domains"), createCountColumn("External inlinks", "external_inlinks"), createCountColumn("Live pages", "pages"),
    ],
  },
  {
    name: "clusters", label: "Clusters", endpoint: "top/clusters",
    columns: [
      { title: "Canonical URL", renderCell: (row) => renderSearchLink(row.canonical_url) },
      { title: "Content hash", renderCell: (row) => createElement("code.crawled", row.content_hash) }, createCountColumn("Pages", "size"),
    ],
  },
];

async function loadTopList({ parameters }, signal) {
  const list = LISTS.find(({ name }) => name === parameters.list) ?? LISTS[0];
  const domain = list.columns === URL_COLUMNS && parameters.filter?.trim();
  return { list, ...await callGateway(list.endpoint, { limit: ROW_LIMIT, state: list.state, domain, snapshot: parameters.snapshot }, signal) };
}

function renderTopList({ route, result, resultError }) {
  if (resultError) return renderAlert("warning", "The list is not available", resultError.message);
  if (!result) return renderLoadingState();
  return result.results.length > 0 ? renderPagedTable(result.list.columns, result.results, pinRoute(route, result.snapshot)) : renderEmptyState("The list is empty", "No indexed row belongs to it.");
}

export const topPage = {
  title: "Top",
  loadResult: loadTopList,
  needsNoOverview: true,
  render(state) {
    const { route, result } = state;
    const takesDomain = !["domains", "clusters"].includes(route.parameters.list);
    return [
      renderHeading("Top", [`The first ${ROW_LIMIT} by referring domains, or by size`, result && `, at ${formatClock(getTimestampTime(result.snapshot))}`],
        createElement("button.button", { name: "refresh" }, "Refresh")),
      createElement("div.alerts", renderRankingLag(result)),
      renderCard(null, [renderChoices(pinRoute(route, undefined), "list", LISTS.map(({ name, label }) => [name, label])), takesDomain && renderFilter(route, "Domain")], renderTopList(state)),
    ];
  },
};
