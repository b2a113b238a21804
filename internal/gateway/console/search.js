import {
  PAGE_SIZE, createCountColumn, renderAlert, renderBadge, renderCard, renderChoices, renderCountedLabel, renderEmptyState, renderHeading, renderLoadingState,
  renderPagedTable, renderPager, renderSearchLink, renderStatistics, renderTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatClock, formatCount, formatInteger, getTimestampTime } from "./format.js";
import { renderRankingLag } from "./ranking_lag.js";
import { formatRoute, getOffset, pinRoute } from "./route.js";
import { loadSearchResult } from "./search_query.js";

// The ranking views keep this many of the commonest anchors.
const MAX_ANCHOR_COUNT = 32;
const BLOCKED_URL_TEXT = "A block hides all links to this URL.";

// A cursor leads only forward, so Previous uses those of the pages already seen. Without
// one, loadSearchResult reads from the start of the list.
const cursorByListPage = new Map();

function listLinkColumns(title, getURL) {
  return [
    { title, renderCell: (link) => renderSearchLink(getURL(link)) },
    { title: "Anchor text", renderCell: (link) => createElement("span.crawled", link.anchor) },
    { title: "Rel", renderCell: (link) => link.rel.map((name) => renderBadge(name)) },
  ];
}

function renderCursorPage(route, result, columns, rows, totalCount) {
  const getKey = (offset) => `${result.snapshot} ${result.tab} ${result.selected.url} ${offset}`;
  cursorByListPage.set(getKey(getOffset(route)), result.cursor).set(getKey(getOffset(route) + PAGE_SIZE), result.list.next_cursor);
  const getChanges = (offset) => ({ offset, cursor: offset > 0 && cursorByListPage.get(getKey(offset)) });
  return [renderTable(columns, rows), renderPager(route, rows.length, totalCount, getChanges)];
}

function renderList(route, result) {
  const { list, selected } = result;
  if (result.tab === "outlinks") {
    return list.links.length > 0
      ? renderPagedTable(listLinkColumns("Target", (link) => link.url), list.links, route)
      : renderEmptyState("No outlinks", result.blocks.hidden_links > 0 ? "Blocks hide all links of the indexed version."
        : selected.page.state === "live" ? "The indexed version has no links." : "Only live pages have links.");
  }
  if (result.tab === "anchors") {
    return list.anchors.length > 0
      ? renderTable([{ title: "Commonest anchor texts", renderCell: (anchor) => createElement("span.crawled", anchor.text) }, createCountColumn("External links", "links")], list.anchors)
      : renderEmptyState("No anchors", result.blocks.blocks ? BLOCKED_URL_TEXT : "No link from another domain has an anchor text.");
  }
  if (result.tab === "referrers") {
    const columns = [
      { title: `Domain that links to ${list.domain}`, renderCell: (referrer) => renderSearchLink(referrer.source_domain) },
      createCountColumn("Links", "links"), createCountColumn("Followed", "followed_links"),
    ];
    return list.referrers.length > 0
      ? renderCursorPage(route, result, columns, list.referrers, list.referring_domains)
      : renderEmptyState("No referrers", result.blocks.blocks?.some(({ kind, pattern }) => kind === "domain" && pattern === list.domain) ? `A block hides all links to ${list.domain}.`
        : `No other domain links to ${list.domain}${result.blocks.blocks ? ", apart from the links that blocks hide" : ""}.`);
  }
  if (result.tab === "duplicates") {
    const columns = [
      { title: "Page with the same content hash", renderCell: renderSearchLink },
      { title: "Role", renderCell: (url) => [url === list.canonical_url && renderBadge("canonical"), url === list.preferred_url && url !== list.canonical_url && renderBadge("preferred"), url === selected.url && renderBadge("this page")] },
    ];
    return list.size > 1
      ? renderCursorPage(route, result, columns, list.members, list.size)
      : renderEmptyState("No duplicates", list.size > 0 ? "No other live page has this content hash." : "Only live pages with a content hash are in a cluster.");
  }
  return list.count > 0
    ? renderCursorPage(route, result, listLinkColumns("Source", (link) => link.source), list.inlinks, list.count)
    : renderEmptyState("No inlinks", result.blocks.blocks ? BLOCKED_URL_TEXT : describeAbsentInlinks(result.redirects));
}

function describeAbsentInlinks({ sources, truncated }) {
  if (!sources?.length) return "No indexed page links to this URL.";
  return [`No indexed page links to this URL directly. ${truncated ? "Over " : ""}${formatCount(sources.length, "URL")} redirect${sources.length === 1 ? "s" : ""} to it, such as `,
    renderSearchLink(sources[0].url), ", and may have inlinks."];
}

/** Returns 0% and 100% only if they are exact. */
function formatShare(count, total) {
  const percent = Math.round((100 * count) / total);
  return percent === 0 && count > 0 ? "<1%" : `${count < total ? Math.min(percent, 99) : percent}%`;
}

function describeVariant({ page, count }) {
  if (page.deletion_reason === "blocked") return "blocked";
  return page.state === "absent" && !page.pending ? `not crawled, ${formatCount(count, "inlink")}` : formatCount(count, "inlink");
}

function renderBlockAlerts({ blocks, applying: isApplying, hidden_links: hiddenLinkCount, link_blocks: linkBlocks }) {
  const renderBlocks = (list, effect) => list.map(({ kind, pattern }) => [`The block of ${kind} `, createElement("code.crawled", pattern), ` ${effect}. `]);
  return createElement("div.alerts",
    isApplying && renderAlert("warning", "This URL is being blocked", renderBlocks(blocks, "has not reached all pages, so its page and links to it can still appear")),
    blocks && !isApplying && renderAlert("warning", "This URL is blocked", renderBlocks(blocks, "keeps its page out of the index, and hides the links to it")),
    hiddenLinkCount > 0 && renderAlert("warning", `${formatCount(hiddenLinkCount, "outlink")} hidden`,
      linkBlocks ? renderBlocks(linkBlocks, "matches a target") : "Blocks match their targets. An admin token shows which."));
}

function renderDomain({ selected: { domain }, isDomainQuery }) {
  const share = domain.inlinks > 0 && `${formatShare(domain.external_inlinks, domain.inlinks)} of its inlinks`;
  const topLink = domain.referring_domains > 0 && createElement("a", { href: formatRoute("top", { filter: domain.domain }) }, "Its top URLs");
  return renderCard(["Domain ", isDomainQuery ? domain.domain : renderSearchLink(domain.domain)], topLink, renderStatistics([
    { label: "Live pages", value: formatInteger(domain.pages) },
    { label: "Inlinks", value: formatInteger(domain.inlinks) },
    { label: "External inlinks", value: formatInteger(domain.external_inlinks), detail: share },
    { label: "Outlinks", value: formatInteger(domain.outlinks) },
  ]));
}

function renderPage({ selected: { url, count, page, duplicates }, variants, isDomainQuery, features, blocks }) {
  const state = blocks.blocks && !blocks.applying && page.state === "absent" ? "blocked" : page.state;
  const facts = [
    isDomainQuery && ["URL", renderSearchLink(url)],
    ["State", [renderBadge(state, state === "absent" ? "not crawled" : state),
      page.pending && renderBadge("pending", "newer version not yet indexed"), page.truncated && renderBadge("truncated", "links truncated"), page.noindex && renderBadge("noindex")]],
    ["Inlinks", formatInteger(count)],
    features && ["External inlinks", `${formatInteger(features.external_inlinks)}, of which ${formatInteger(features.followed_external_inlinks)} followed`],
    features && ["Referring domains", formatInteger(features.referring_domains)],
    page.deletion_reason && ["Deletion reason", page.deletion_reason],
    page.fetched_at && ["Fetched", page.fetched_at],
    page.last_seen_at && ["Last seen", page.last_seen_at],
    page.redirect_to && ["Redirects to", renderSearchLink(page.redirect_to)],
    page.content_hash && ["Content hash", createElement("code.crawled", page.content_hash)],
    duplicates.size > 1 && ["Canonical URL", renderSearchLink(duplicates.canonical_url)],
    duplicates.size > 1 && duplicates.preferred_url && ["Preferred URL", renderSearchLink(duplicates.preferred_url)],
    page.declared_canonical_url && ["Declares canonical", renderSearchLink(page.declared_canonical_url)],
    page.metadata && ["Metadata", createElement("code.crawled", page.metadata)],
    variants.length > 0 && ["Other forms", variants.map((variant) => createElement("div", renderSearchLink(variant.url), ` (${describeVariant(variant)})`))],
  ];
  return renderCard(isDomainQuery ? "Home page" : "Page", createElement("a", { href: url, target: "_blank", rel: "noopener noreferrer" }, "Open the site ↗"),
    createElement("dl", facts.filter(Boolean).map(([name, value]) => [createElement("dt", name), createElement("dd", value)])));
}

function renderFailure(route, error) {
  if (error.code === "snapshot_too_old") {
    return renderAlert("warning", "The snapshot of this link has expired",
      createElement("a", { href: formatRoute("search", { q: route.parameters.q, tab: route.parameters.tab }) }, "Show the current data"));
  }
  return error.code === "invalid_request"
    ? renderAlert("warning", "The search is not valid", error.message)
    : renderAlert("critical", "The search failed", error.message, " ", createElement("button.button", { name: "retry" }, "Try again"));
}

export const searchPage = {
  title: "Search",
  loadResult: loadSearchResult,
  needsNoOverview: true,
  render({ route, result, resultRoute, resultError }) {
    const query = route.parameters.q?.trim();
    if (!query) return renderEmptyState("Search the index", "Type a URL or a domain into the search box.");
    if (!result || result.query !== query) {
      return [renderHeading(createElement("span.crawled", query), ""), resultError ? renderFailure(route, resultError) : renderLoadingState()];
    }
    const { selected, snapshot, isDomainQuery } = result;
    // Tabs and pages stay on the snapshot. The link of the first view has none, so it does not expire.
    const pinnedRoute = pinRoute(resultRoute, snapshot);
    const tabs = [["", "Inlinks", selected.count], ["duplicates", "Duplicates", selected.duplicates.size > 1 ? selected.duplicates.size : 0], ["outlinks", "Outlinks", selected.page.link_count],
      ...(result.features ? [["anchors", "Anchors", result.features.anchors.length], ["referrers", "Referrers of the domain", selected.domain.referring_domains]] : [])]
      .map(([name, label, count]) => [name, [renderCountedLabel(label, count), name === "anchors" && count >= MAX_ANCHOR_COUNT && "+"]]);
    const cards = [renderPage(result), renderDomain(result)];
    return [
      renderHeading(createElement("span.crawled", isDomainQuery ? query : selected.url), `At snapshot ${snapshot.split(".")[0]}, ${formatClock(getTimestampTime(snapshot))}`,
        createElement("button.button", { name: "refresh" }, "Refresh")),
      renderBlockAlerts(result.blocks),
      createElement("div.alerts", renderRankingLag(result.features)),
      createElement("div.columns", isDomainQuery ? cards.toReversed() : cards),
      renderCard(null, [renderChoices(pinnedRoute, "tab", tabs, result.tab), isDomainQuery && result.tab !== "referrers" && createElement("p", "of the home page")], renderList(pinnedRoute, result)),
    ];
  },
};
