// Reads the overview, and finds out why when that is slow or fails.

import { callGateway, GatewayError, probeGateway } from "./api.js";

// An overview takes seconds while a shard is unavailable, so its delay alone says nothing
// about the gateway. The gateway is probed at this interval while the request lasts.
const PROBE_INTERVAL_MS = 1000;

const MESSAGE_BY_CODE = {
  unreachable: "The gateway does not answer.",
  no_leader: "The gateway answers, but reaches no leader of the coordinators.",
  no_quorum: "The gateway answers, but reaches no majority of the coordinators. No write can commit.",
};

/** reportError gets the error of each probe, or undefined if it succeeds, before the request has ended. */
export async function loadOverview(sinceTime, signal, reportError) {
  let isPending = true;
  const runProbe = async () => {
    const code = isPending && await probeGateway(signal);
    if (!isPending || signal.aborted) return;
    reportError(code && new GatewayError(code, MESSAGE_BY_CODE[code]));
    setTimeout(runProbe, PROBE_INTERVAL_MS);
  };
  setTimeout(runProbe, PROBE_INTERVAL_MS);
  try {
    return await callGateway("overview", { since_ms: sinceTime }, signal);
  } catch (error) {
    // The gateway has waited for longer than an election takes.
    if (error.code === "unavailable" && await probeGateway(signal) === "no_leader") throw new GatewayError("no_quorum", MESSAGE_BY_CODE.no_quorum);
    throw error;
  } finally {
    isPending = false;
  }
}
