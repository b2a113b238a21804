// The state of a page is in the URL's fragment, "#/name?parameters", so every view
// has a link that can be shared.

export function parseRoute() {
  const [, name, query] = /^#?\/?([^?]*)\??(.*)$/.exec(location.hash);
  return { name, parameters: Object.fromEntries(new URLSearchParams(query)) };
}

/** Returns "?a=1" or "", without the parameters that are empty, zero or undefined. */
export function formatQuery(parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();
  return query && "?" + query;
}

export function formatRoute(name, parameters = {}) {
  return `#/${name}${formatQuery(parameters)}`;
}

/** Returns a link to route with some of its parameters replaced. */
export function changeRoute(route, changes) {
  return formatRoute(route.name, { ...route.parameters, ...changes });
}

/** Returns route at snapshot, or at the current data if that is undefined. */
export function pinRoute(route, snapshot) {
  return { ...route, parameters: { ...route.parameters, snapshot } };
}

export function getOffset(route) {
  return Math.max(Number.parseInt(route.parameters.offset, 10) || 0, 0);
}
