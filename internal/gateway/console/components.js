// The parts that several pages share. Controls are links, so they need no listeners.

import { createElement } from "./dom.js";
import { formatInteger } from "./format.js";
import { changeRoute, formatRoute, getOffset } from "./route.js";

export const PAGE_SIZE = 50;

const SEVERITY_BY_STATE = new Map(Object.entries({
  good: ["live", "healthy", "leader", "active"],
  info: ["draining", "moving", "learner", "redirect", "canonical"],
  warning: ["suspect", "stalled", "degraded", "retrying", "pending", "truncated", "blocked", "lag", "slow", "disk_low", "disk_full"],
  critical: ["dead", "lost", "down", "unavailable", "quarantined", "deleted"],
}).flatMap(([severity, states]) => states.map((state) => [state, severity])));

export function getSeverity(state) {
  return SEVERITY_BY_STATE.get(state) ?? "neutral";
}

export function renderBadge(state, label = state) {
  return createElement(`span.badge.${getSeverity(state)}`, label);
}

export function renderHeading(title, description, ...controls) {
  return createElement("div.heading", createElement("div", createElement("h1", title), createElement("p", description)), controls);
}

export function renderCard(title, controls, ...content) {
  return createElement("section.card", createElement("div.toolbar", title && createElement("h2", title), controls), content);
}

/** Each statistic has a label and a value, and may have a detail, a severity and an href. */
export function renderStatistics(statistics) {
  return createElement("div.statistics", statistics.map(({ label, value, detail, severity = "plain", href }) =>
    createElement(`${href ? "a" : "div"}.statistic.${severity}`, { href },
      createElement("span.label", label), createElement("strong", value), detail && createElement("span.detail", detail))));
}

export function renderEmptyState(title, ...explanation) {
  return createElement("div.empty", createElement("strong", title), createElement("p", explanation));
}

export function renderLoadingState() {
  return createElement("div.skeleton", { role: "status", "aria-label": "Loading" }, [0, 1, 2, 3].map(() => createElement("div")));
}

export function renderAlert(severity, title, ...explanation) {
  return createElement(`div.alert.${severity}`, { role: "alert" }, createElement("strong", title), createElement("span", explanation));
}

/** Returns a link to the search result of a crawled URL. */
export function renderSearchLink(url) {
  return createElement("a.crawled", { href: formatRoute("search", { q: url }) }, url);
}

/** Returns links that set the parameter name to each of options, a list of [value, label]. */
export function renderChoices(route, name, options, selected = route.parameters[name] ?? "") {
  return createElement("div.choices", { role: "group", "aria-label": name }, options.map(([value, label]) =>
    createElement("a", { href: changeRoute(route, { [name]: value, offset: 0, cursor: "" }), "aria-current": value === selected && "true" }, label)));
}

export function renderCountedLabel(label, count) {
  return [label, createElement("span.count", formatInteger(count))];
}

/** Returns a text box for the parameter filter. main.js listens to it. */
export function renderFilter(route, placeholder) {
  return createElement("input.filter", {
    type: "text", name: "filter", value: route.parameters.filter ?? "", placeholder, "aria-label": placeholder,
    "aria-keyshortcuts": "f", autocomplete: "off", spellcheck: "false",
  });
}

/** Returns a column of renderTable for the integer row[fieldName]. */
export function createCountColumn(title, fieldName) {
  return { title, isNumeric: true, renderCell: (row) => formatInteger(row[fieldName]) };
}

/**
 * Each column has a title and renderCell(row), and may have isNumeric and order, the
 * value of the parameter order that sorts by it.
 */
export function renderTable(columns, rows, route, currentOrder) {
  const getSelector = (tag, column) => (column.isNumeric ? `${tag}.number` : tag);
  const renderHeader = (column) => createElement(getSelector("th", column),
    { scope: "col", "aria-sort": Boolean(column.order) && column.order === currentOrder && (column.isNumeric ? "descending" : "ascending") },
    column.order ? createElement("a", { href: changeRoute(route, { order: column.order, offset: 0 }) }, column.title) : column.title);
  return createElement("div.scrollable", createElement("table",
    createElement("thead", createElement("tr", columns.map(renderHeader))),
    createElement("tbody", rows.map((row) =>
      createElement("tr", columns.map((column) => createElement(getSelector("td", column), column.renderCell(row))))))));
}

/**
 * getChanges returns the parameters of the page at an offset, or undefined if that
 * page cannot be addressed. An unusable link stays focusable and leads nowhere.
 */
export function renderPager(route, rowCount, totalCount, getChanges = (offset) => ({ offset })) {
  const offset = getOffset(route);
  const renderLink = (label, targetOffset, isInRange) => {
    const changes = isInRange && getChanges(targetOffset);
    return createElement("a.button", { href: changeRoute(route, changes || {}), "aria-disabled": !changes && "true" }, label);
  };
  const range = rowCount > 0 ? `${formatInteger(offset + 1)}–${formatInteger(offset + rowCount)}` : "0";
  return createElement("nav.pager", { "aria-label": "Pagination" },
    createElement("span", `${range} of ${formatInteger(totalCount)}`),
    (offset > 0 || rowCount < totalCount) && [
      renderLink("First", 0, offset > 0),
      renderLink("Previous", Math.max(offset - PAGE_SIZE, 0), offset > 0),
      renderLink("Next", offset + PAGE_SIZE, offset + rowCount < totalCount),
    ]);
}

/** Returns the table and pager of the page of rows that route selects. */
export function renderPagedTable(columns, rows, route, currentOrder) {
  const pageRows = rows.slice(getOffset(route), getOffset(route) + PAGE_SIZE);
  return [renderTable(columns, pageRows, route, currentOrder), renderPager(route, pageRows.length, rows.length)];
}

/** Returns the rows for which one of listTexts(row) contains the parameter filter. */
export function filterRows(route, rows, listTexts) {
  const filter = (route.parameters.filter ?? "").trim().toLowerCase();
  return rows.filter((row) => listTexts(row).some((text) => text.toLowerCase().includes(filter)));
}
