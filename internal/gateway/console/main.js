// Holds the state, fetches what the current page needs, and renders after each change.

import { findNearestSample } from "./chart.js";
import { renderAlert, renderEmptyState, renderLoadingState } from "./components.js";
import { createElement, escapeControls, updateChildren } from "./dom.js";
import { eventsPage } from "./events.js";
import { formatClock } from "./format.js";
import { listProblems } from "./health.js";
import { nodesPage } from "./nodes.js";
import { overviewPage } from "./overview.js";
import { loadOverview } from "./overview_query.js";
import { quarantinePage } from "./quarantine.js";
import { changeRoute, formatRoute, parseRoute } from "./route.js";
import { searchPage } from "./search.js";
import { shardsPage } from "./shards.js";
import { addTokenListener, renderTokenForm } from "./token.js";
import { topPage } from "./top.js";

const HISTORY_MS = 15 * 60_000;
const RETRY_DELAY_MS = 1000;
const TRANSIENT_ERROR_CODES = ["unavailable", "timeout", "overloaded", "unreachable"];
const LABEL_BY_ERROR_CODE = new Map([["unreachable", "Disconnected"], ["no_leader", "No coordinator leader"], ["no_quorum", "No coordinator quorum"]]);

// A page has title and render(state), and may have loadResult(route, signal, gatewayTime),
// getChartRange(state), reloadsWithSamples and needsNoOverview.
const NAVIGATION_PAGES = [["", overviewPage], ["nodes", nodesPage], ["shards", shardsPage], ["quarantine", quarantinePage], ["events", eventsPage], ["top", topPage]];
const PAGE_BY_NAME = new Map([...NAVIGATION_PAGES, ["search", searchPage]]);
const missingPage = {
  title: "Not found", needsNoOverview: true,
  render: () => renderEmptyState("No such page", createElement("a", { href: formatRoute("") }, "Go to the overview")),
};

const pageElement = document.getElementById("page");
const searchInput = document.getElementById("search-input");

const state = {
  route: parseRoute(),
  overview: undefined, overviewError: undefined, samples: [],
  // isOverviewOutdated is set from the hiding of the tab until the next answer or failure.
  isOverviewOutdated: false,
  // selectedTime is the position of the charts' cursor, in Unix milliseconds.
  selectedTime: undefined,
  // result is that of the page's loadResult for resultRoute. It stays while the next one loads.
  result: undefined, resultRoute: undefined, resultError: undefined,
};
let resultRequest, overviewRequest, overviewTimer;

function getPage() {
  return PAGE_BY_NAME.get(state.route.name) ?? missingPage;
}

function isTokenRequired() {
  return state.overviewError?.code === "unauthorized";
}

function renderHealth() {
  const problems = state.overview ? listProblems(state.overview) : [];
  const [severity, label] = isTokenRequired() ? ["neutral", "Token required"]
    : state.overviewError ? ["critical", LABEL_BY_ERROR_CODE.get(state.overviewError.code) ?? "Status unavailable"]
    : !state.overview || state.isOverviewOutdated ? ["neutral", "Connecting"]
    : problems.length > 0 ? [problems[0].severity, problems[0].title] : ["good", "Healthy"];
  return createElement(`a.badge.${severity}`, { href: formatRoute("") }, label);
}

function renderConsole() {
  const page = getPage();
  document.title = escapeControls(`${(page === searchPage && state.route.parameters.q) || page.title} · Cutwater`);
  updateChildren(document.getElementById("navigation"), NAVIGATION_PAGES.map(([name, { title }]) =>
    createElement("a", { href: formatRoute(name), "aria-current": name === state.route.name && "page" }, title)));
  updateChildren(document.getElementById("health"), renderHealth());
  renderTokenForm(isTokenRequired());
  pageElement.hidden = isTokenRequired();
  const staleNotice = state.overview ? `Showing the sample of ${formatClock(state.samples.at(-1).time_ms)}, and retrying.` : "Retrying.";
  updateChildren(pageElement,
    createElement("div.alerts", state.overviewError && !page.needsNoOverview && renderAlert("critical", "No current data", `${state.overviewError.message.replace(/\.?$/, ".")} ${staleNotice}`)),
    state.overview || page.needsNoOverview ? page.render(state) : !state.overviewError && renderLoadingState());
}

async function loadResult() {
  resultRequest?.abort();
  const { route } = state;
  const { signal } = (resultRequest = new AbortController());
  const outcome = await getPage().loadResult?.(route, signal, state.samples.at(-1)?.time_ms).then((result) => ({ result }), (resultError) => ({ resultError }));
  if (signal.aborted) return;
  resultRequest = undefined;
  Object.assign(state, { result: undefined, resultError: undefined, resultRoute: route }, outcome);
  history.replaceState({ snapshot: state.result?.snapshot }, "");
  pageElement.ariaBusy = "false";
  renderConsole();
}

function showRoute() {
  const previous = state.route;
  state.route = parseRoute();
  // Back and Forward return to the snapshot that an entry of the history has shown.
  state.route.parameters.snapshot ??= history.state?.snapshot;
  state.resultError = undefined;
  if (previous.name !== state.route.name || previous.parameters.q !== state.route.parameters.q) {
    state.result = state.selectedTime = undefined;
    scrollTo(0, 0);
  }
  searchInput.value = state.route.parameters.q ?? "";
  pageElement.ariaBusy = "true";
  renderConsole();
  loadResult();
}

function markOverviewStale(error) {
  if (!error) {
    // The cause of the last failure has ended, and the next sample is on its way.
    if (LABEL_BY_ERROR_CODE.has(state.overviewError?.code)) Object.assign(state, { overviewError: undefined, isOverviewOutdated: true });
    renderConsole();
    return;
  }
  if (!state.overview || (error.code === "no_leader" && state.overviewError?.code === "no_quorum")) return;
  state.overviewError = error;
  renderConsole();
}

// A hidden tab sends nothing, and the gateway samples only on request.
async function pollOverview() {
  clearTimeout(overviewTimer);
  overviewRequest?.abort();
  if (document.hidden) {
    state.isOverviewOutdated = true;
    renderConsole();
    return;
  }
  const { signal } = (overviewRequest = new AbortController());
  try {
    const overview = await loadOverview(state.samples.at(-1)?.time_ms, signal, markOverviewStale);
    const samples = [...state.samples, ...overview.samples];
    Object.assign(state, { overview, overviewError: undefined, samples: samples.filter((sample) => sample.time_ms >= samples.at(-1).time_ms - HISTORY_MS) });
    if ((getPage().reloadsWithSamples || TRANSIENT_ERROR_CODES.includes(state.resultError?.code)) && !resultRequest) loadResult();
  } catch (error) {
    if (signal.aborted) return;
    state.overviewError = error;
  }
  state.isOverviewOutdated = false;
  if (!isTokenRequired()) overviewTimer = setTimeout(pollOverview, state.overviewError ? RETRY_DELAY_MS : state.overview.refresh_after_ms);
  renderConsole();
}

function navigateTo(hash) {
  if (hash === location.hash) {
    history.replaceState(null, "");
    showRoute();
  } else {
    location.hash = hash;
  }
}

function selectTime(time) {
  if (time === state.selectedTime) return;
  state.selectedTime = time;
  renderConsole();
}

function handleKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey) return;
  const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  if (event.key === "Escape") {
    event.target.blur();
  } else if (event.target.matches("input")) {
    return;
  } else if (event.key === "/" || event.key === "f") {
    const input = event.key === "/" ? searchInput : pageElement.querySelector("input.filter");
    input?.focus();
    input?.select();
  } else if (NAVIGATION_PAGES[event.key - 1]) {
    navigateTo(formatRoute(NAVIGATION_PAGES[event.key - 1][0]));
  } else if (step && event.target.matches(".plot")) {
    const { samples } = getPage().getChartRange(state);
    const selectedSample = findNearestSample(samples, state.selectedTime) ?? samples.at(-1);
    selectTime((samples[samples.indexOf(selectedSample) + step] ?? selectedSample)?.time_ms);
  } else {
    return;
  }
  event.preventDefault();
}

addTokenListener(() => {
  state.overviewError = undefined;
  showRoute();
  pollOverview();
});
addEventListener("hashchange", showRoute);
document.addEventListener("visibilitychange", pollOverview);
document.addEventListener("keydown", handleKey);
document.getElementById("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  navigateTo(formatRoute("search", { q: searchInput.value.trim() }));
});
pageElement.addEventListener("input", (event) => {
  history.replaceState(null, "", changeRoute(state.route, { filter: event.target.value, offset: 0, snapshot: undefined }));
  showRoute();
});
pageElement.addEventListener("click", (event) => {
  if (event.target.name === "retry") showRoute();
  if (event.target.name === "refresh") navigateTo(changeRoute(state.route, { snapshot: undefined, offset: 0, cursor: undefined }));
});
pageElement.addEventListener("pointermove", (event) => {
  const box = event.target.closest(".plot")?.getBoundingClientRect();
  const range = box && getPage().getChartRange(state);
  selectTime(range && range.startTime + ((range.endTime - range.startTime) * (event.clientX - box.left)) / box.width);
});
pageElement.addEventListener("pointerleave", () => selectTime(undefined));
pageElement.addEventListener("focusout", () => queueMicrotask(() => selectTime(undefined)));

// A reload shows the current data.
history.replaceState(null, "");
showRoute();
pollOverview();
