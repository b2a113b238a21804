import { formatQuery } from "./route.js";

// This outlasts the gateway's own timeout of 30 s, whose error names the cause.
const REQUEST_TIMEOUT_MS = 35_000;
// A gateway answers /v1/ready within a second, whatever the state of the cluster.
const PROBE_TIMEOUT_MS = 2500;
// This is half of nginx's default limit on a request line.
const MAX_INLINE_QUERY_LENGTH = 4096;
const TOKEN_KEY = "cutwater-token";

/** Keeps the token until the tab is closed. No other origin can read it, and no request has it unless a script adds it. */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export class GatewayError extends Error {
  /** code is one of the API's error codes, or "unreachable". */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** Returns "unreachable", "no_leader" if the gateway gets no answer from the coordinators, or else undefined. */
export async function probeGateway(signal) {
  try {
    const { confirmed } = await callGateway("ready", {}, AbortSignal.any([signal, AbortSignal.timeout(PROBE_TIMEOUT_MS)]));
    return confirmed ? undefined : "no_leader";
  } catch (error) {
    return error.code === "unreachable" ? error.code : undefined;
  }
}

/** Moves a query string that a proxy might refuse into the body, if there is no other. */
function encodeRequest(query, body) {
  if (body) return { query, method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
  if (query.length <= MAX_INLINE_QUERY_LENGTH) return { query };
  return { query: "", method: "POST", headers: { "Cutwater-Query-Method": "GET" }, body: new URLSearchParams(query) };
}

/** Calls /v1/endpoint, with POST if there is a body. The path is relative, so a proxy may add a prefix. */
export async function callGateway(endpoint, parameters, signal, body) {
  const { query, headers, ...request } = encodeRequest(formatQuery(parameters), body);
  let response, content;
  try {
    response = await fetch(`v1/${endpoint}${query}`, {
      ...request,
      signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
      cache: "no-store",
      headers: { ...(getToken() && { Authorization: `Bearer ${getToken()}` }), ...headers },
    });
    content = await response.json();
  } catch {
    throw new GatewayError("unreachable", response ? `The response has HTTP status ${response.status} and no JSON body.` : "The gateway does not answer.");
  }
  if (!response.ok) throw new GatewayError(content.error?.code, content.error?.message ?? `HTTP status ${response.status}`);
  return content;
}
