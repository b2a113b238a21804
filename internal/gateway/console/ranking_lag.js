import { renderAlert } from "./components.js";
import { formatDuration } from "./format.js";
import { MAX_HEALTHY_LAG_MS } from "./health.js";

/** Returns a warning if response, of a query of the ranking views, is far behind its snapshot. */
export function renderRankingLag(response) {
  return response?.ranking_lag_ms > MAX_HEALTHY_LAG_MS && renderAlert("warning", `The ranking views are ${formatDuration(response.ranking_lag_ms)} behind`,
    "External inlinks of pages, referring domains, anchors and top lists may omit later changes.");
}
