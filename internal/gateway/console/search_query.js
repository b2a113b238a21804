// Reads everything that the search page shows, at one snapshot.

import { callGateway, GatewayError } from "./api.js";
import { PAGE_SIZE } from "./components.js";

const ENDPOINT_BY_TAB = new Map([["", "inlinks"], ["duplicates", "duplicates"], ["outlinks", "page"]]);

/** Returns the URLs that a query may mean, the likeliest first. */
function listCandidateURLs(query, isDomainQuery) {
  if (/^[a-z][a-z\d+.-]*:\/\//i.test(query)) return [query];
  const names = isDomainQuery && !/^www\./i.test(query) ? [query, `www.${query}`] : [query];
  return names.flatMap((name) => [`https://${name}`, `http://${name}`]);
}

export async function loadSearchResult({ parameters }, signal) {
  const query = parameters.q?.trim();
  if (!query) return { query };
  const isDomainQuery = !query.includes("/");
  const lookup = await callGateway("lookup", { snapshot: parameters.snapshot }, signal,
    { urls: listCandidateURLs(query, isDomainQuery), views: ["count", "duplicates", "domain", "page"], limit: 1 });
  const isLive = (result) => result.page.state === "live";
  const knownResults = lookup.results.filter((result) => !result.error && (result.count > 0 || result.page.state !== "absent" || result.page.pending))
    .sort((first, second) => second.count - first.count || isLive(second) - isLive(first));
  const [selected = lookup.results[0], ...variants] = knownResults;
  if (selected.error) throw new GatewayError("invalid_request", selected.error);

  const tab = ENDPOINT_BY_TAB.has(parameters.tab) ? parameters.tab : "";
  const paging = tab === "outlinks" ? {} : { limit: PAGE_SIZE, cursor: parameters.cursor };
  const list = await callGateway(ENDPOINT_BY_TAB.get(tab), { url: selected.url, snapshot: lookup.snapshot, ...paging }, signal);
  return { query, isDomainQuery, selected, variants, tab, list, snapshot: lookup.snapshot };
}
