// Reads everything that the search page shows, at one snapshot.

import { callGateway, GatewayError } from "./api.js";
import { PAGE_SIZE } from "./components.js";
import { getOffset } from "./route.js";

const MAX_LIST_LIMIT = 10_000;
const ENDPOINT_BY_TAB = new Map([["", "inlinks"], ["duplicates", "duplicates"], ["outlinks", "page"], ["anchors", "features"], ["referrers", "referrers"]]);

// Browsers accept any number of slashes after http and https.
const SCHEME_PATTERN = /^(https?:|[a-z][a-z\d+.-]*:\/\/)/i;
// A path, or an e-mail address, would become a host once it has a scheme before it.
const NO_HOST_PATTERN = /^([/\\?#]|[^/?#]*@)/;
const PLAIN_HOST_PATTERN = /^([\w-]+(\.[\w-]+)+|\[.*\])$/;
const QUOTED_PATTERN = /^(?:"(.*)"|'(.*)'|`(.*)`|<(.*)>|“(.*)”|‘(.*)’)$/;

function createNoHostError() {
  return new GatewayError("invalid_request", "It names no host. Type a URL such as https://example.com/about, or a domain such as example.com.");
}

/** Returns the URLs that a query may mean, the likeliest first. */
function listCandidateURLs(query, isDomainQuery) {
  if (SCHEME_PATTERN.test(query)) return [query];
  const names = isDomainQuery && !/^www\./i.test(query) ? [query, `www.${query}`] : [query];
  return names.flatMap((name) => [`https://${name}`, `http://${name}`]);
}

/** Returns the cursor of the item at offset, by reading the items before it. */
async function findCursor(endpoint, listParameters, offset, signal) {
  let cursor;
  for (let remainingCount = offset; remainingCount > 0;) {
    const list = await callGateway(endpoint, { ...listParameters, cursor, limit: Math.min(remainingCount, MAX_LIST_LIMIT) }, signal);
    if (!(cursor = list.next_cursor)) throw new GatewayError("invalid_request", `The list has no item at offset ${offset}.`);
    remainingCount -= (list.inlinks ?? list.members ?? list.referrers).length;
  }
  return cursor;
}

export async function loadSearchResult({ parameters }, signal) {
  const query = parameters.q?.trim();
  if (!query) return { query };
  const subject = query.replace(QUOTED_PATTERN, "$1$2$3$4$5$6").trim();
  const hasScheme = SCHEME_PATTERN.test(subject);
  if (!hasScheme && NO_HOST_PATTERN.test(subject)) throw createNoHostError();
  const isDomainQuery = !hasScheme && !subject.includes("/");
  const lookup = await callGateway("lookup", { snapshot: parameters.snapshot }, signal,
    { urls: listCandidateURLs(subject, isDomainQuery), views: ["count", "duplicates", "domain", "page"], limit: 1 });
  const isLive = (result) => result.page.state === "live";
  const knownResults = lookup.results.filter((result) => !result.error && (result.count > 0 || result.page.state !== "absent" || result.page.pending))
    .sort((first, second) => second.count - first.count || isLive(second) - isLive(first));
  const [selected = lookup.results[0], ...variants] = knownResults;
  if (selected.error) throw new GatewayError("invalid_request", selected.error);
  // A word, or text with punctuation, is a host only if the index knows it as one.
  const { domain, pages, inlinks } = selected.domain;
  if (!PLAIN_HOST_PATTERN.test(domain) && knownResults.length + pages + inlinks === 0) {
    throw hasScheme ? new GatewayError("invalid_request", `Its host "${domain}" is not a domain name, and is not in the index.`) : createNoHostError();
  }

  const pageParameters = { url: selected.url, snapshot: lookup.snapshot };
  // A domain has that field only while the ranking views are complete.
  const hasRankingViews = selected.domain.referring_domains !== undefined;
  const tab = ENDPOINT_BY_TAB.has(parameters.tab) && (hasRankingViews || !["anchors", "referrers"].includes(parameters.tab)) ? parameters.tab : "";
  const endpoint = ENDPOINT_BY_TAB.get(tab);
  const listParameters = tab === "referrers" ? { domain, snapshot: lookup.snapshot } : pageParameters;
  const paging = ["outlinks", "anchors"].includes(tab) ? {}
    : { limit: PAGE_SIZE, cursor: parameters.cursor || await findCursor(endpoint, listParameters, getOffset({ parameters }), signal) };
  const [list, blocks, features, redirects] = await Promise.all([
    callGateway(endpoint, { ...listParameters, ...paging }, signal), callGateway("page/blocks", pageParameters, signal),
    hasRankingViews && callGateway("features", pageParameters, signal), tab === "" && selected.count === 0 && callGateway("redirects", pageParameters, signal),
  ]);
  return { query, redirects, isDomainQuery, selected, variants, tab, list, blocks, features, cursor: paging.cursor, snapshot: lookup.snapshot };
}
