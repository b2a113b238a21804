import { formatCount } from "./format.js";
import { formatRoute } from "./route.js";

// A watermark that is older than this is not explained by batching or a failover.
const MAX_HEALTHY_LAG_MS = 10_000;

/** Returns what is wrong in an overview, worst first: severity, title, explanation and href. */
export function listProblems(overview) {
  const { unavailable = 0, degraded = 0 } = overview.shards.count_by_state;
  const silentStoreCount = overview.stores.filter(isStoreSilent).length;
  const downCoordinatorCount = overview.coordinators.filter((coordinator) => coordinator.state === "down").length;
  const quarantinedCount = overview.index?.quarantined_count;
  return [
    unavailable && ["critical", `${formatCount(unavailable, "shard")} unavailable`, "Their rows cannot be read or written.", formatRoute("shards", { state: "unavailable" })],
    !overview.index && ["critical", "Freshness and backlog unknown", "They need an answer from every shard that holds pages.", formatRoute("shards", { order: "state" })],
    overview.workers.length === 0 && overview.index?.backlog > 0 && ["critical", "No worker is running", "Pages are committed, but not indexed.", formatRoute("nodes", { role: "workers" })],
    quarantinedCount && ["warning", `${formatCount(quarantinedCount, "page")} quarantined`, "They hold the watermark back. Other pages are still indexed.", formatRoute("quarantine")],
    silentStoreCount && ["warning", `${formatCount(silentStoreCount, "store")} not responding`, degraded > 0 && `${formatCount(degraded, "shard")} serving with a replica missing.`, formatRoute("nodes", { order: "state" })],
    downCoordinatorCount && ["warning", `${formatCount(downCoordinatorCount, "coordinator")} down`, "The others have a quorum.", formatRoute("nodes", { role: "coordinators" })],
    !quarantinedCount && overview.index?.lag_ms > MAX_HEALTHY_LAG_MS && ["warning", "Indexing is behind", `${formatCount(overview.index.backlog, "page")} in the backlog.`, formatRoute("nodes", { role: "workers" })],
  ].filter(Boolean).map(([severity, title, explanation, href]) => ({ severity, title, explanation, href }));
}

/** A drained store that has been stopped holds nothing, and is no problem. */
export function isStoreSilent(store) {
  return store.state !== "live" && store.state !== "draining" && (store.replica_count > 0 || store.state === "suspect");
}
