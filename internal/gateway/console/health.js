import { formatCount, formatDuration } from "./format.js";
import { formatRoute } from "./route.js";

// A watermark that is older than this is not explained by batching or a failover.
export const MAX_HEALTHY_LAG_MS = 10_000;
const MAX_NAMED_STORE_COUNT = 10;
const MAX_NAMED_LINK_COUNT = 10;

/** Returns what is wrong in an overview, worst first: severity, title, explanation and href. */
export function listProblems(overview) {
  const { unavailable = 0, degraded = 0 } = overview.shards.count_by_state;
  const silentStores = overview.stores.filter(isStoreSilent);
  const downCoordinatorCount = overview.coordinators.filter((coordinator) => coordinator.state === "down").length;
  const stalledCoordinators = overview.coordinators.filter((coordinator) => coordinator.stall_cause);
  const reportingStores = overview.stores.filter(isStoreReporting);
  const stalledStores = reportingStores.filter((store) => store.stall_cause);
  const fullCoordinators = overview.coordinators.filter((coordinator) => coordinator.disk_warning);
  const fullStores = reportingStores.filter((store) => store.disk?.level === "full");
  const slowStores = reportingStores.filter((store) => store.slow_cause);
  const linkFaults = overview.link_faults ?? [];
  const quarantinedCount = overview.index?.quarantined_count;
  const storeAdvice = degraded > 0 ? `${formatCount(degraded, "shard")} serving with a replica missing.` : "Restart a store, or run cutwater declare-lost if its disk is gone.";
  return [
    unavailable && ["critical", `${formatCount(unavailable, "shard")} unavailable`, "Their rows cannot be read or written.", formatRoute("shards", { state: "unavailable" })],
    !overview.index && ["critical", "Freshness and backlog unknown", "They need an answer from every shard that holds pages.", formatRoute("shards", { order: "state" })],
    overview.workers.length === 0 && !overview.leader_is_new && [overview.index?.backlog > 0 ? "critical" : "warning", "No worker is running", "Pages are committed, but not indexed.", formatRoute("nodes", { role: "workers" })],
    quarantinedCount && ["warning", `${formatCount(quarantinedCount, "page")} quarantined`, "They hold the watermark back. Other pages are still indexed.", formatRoute("quarantine")],
    silentStores.length && ["warning", `${formatCount(silentStores.length, "store")} not responding`,
      `${describeStores(silentStores, (store) => store.state)} ${storeAdvice}`, formatRoute("nodes", { order: "state" })],
    degraded && !silentStores.length && ["warning", `${formatCount(degraded, "shard")} degraded`,
      "They have fewer replicas than --replicas. Add stores if this count does not fall.", formatRoute("shards", { state: "degraded" })],
    stalledStores.length && ["warning", `${formatCount(stalledStores.length, "store")} stalled`, describeStores(stalledStores, (store) => store.stall_cause), formatRoute("nodes")],
    downCoordinatorCount && ["warning", `${formatCount(downCoordinatorCount, "coordinator")} down`, stalledCoordinators.length ? "Stop no other coordinator." : "The others have a quorum.", formatRoute("nodes", { role: "coordinators" })],
    stalledCoordinators.length && ["warning", `${formatCount(stalledCoordinators.length, "coordinator")} stalled`,
      stalledCoordinators.map(({ address, stall_cause }) => `${address}: ${stall_cause}.`).join(" "), formatRoute("nodes", { role: "coordinators" })],
    fullCoordinators.length && ["warning", `${formatCount(fullCoordinators.length, "coordinator")} without disk space`,
      fullCoordinators.map(({ address, disk_warning }) => `${address}: ${disk_warning}.`).join(" "), formatRoute("nodes", { role: "coordinators" })],
    fullStores.length && ["warning", `${formatCount(fullStores.length, "store")} without disk space`,
      `${describeStores(fullStores, (store) => `disk ${store.disk.level}`)} A shard refuses new pages unless a quorum has space.`, formatRoute("nodes")],
    !quarantinedCount && overview.index?.lag_ms > MAX_HEALTHY_LAG_MS && ["warning", "Indexing is behind", `${formatCount(overview.index.backlog, "page")} in the backlog.`, formatRoute("nodes", { role: "workers" })],
    overview.index?.lag_is_lower_bound && ["warning", "Freshness may be understated", "The timestamps are ahead of the clock, so they measure no time.", formatRoute("nodes", { role: "coordinators" })],
    findRankingProblem(overview.index),
    ...(overview.observers ?? []).map((observer) => findObserverProblem(observer, overview.leader_is_new)),
    slowStores.length && ["warning", `${formatCount(slowStores.length, "store")} slow`, describeStores(slowStores, (store) => store.slow_cause), formatRoute("nodes")],
    linkFaults.length && ["warning", `${formatCount(linkFaults.length, "network link")} faulty`,
      linkFaults.slice(0, MAX_NAMED_LINK_COUNT).map(({ from, to, state }) => `${from} to ${to}: ${state}.`).join(" "), formatRoute("nodes")],
    overview.leader_is_new && ["warning", "New coordinator leader", "Stores and workers are reporting to it.", formatRoute("nodes", { role: "coordinators" })],
  ].filter(Boolean).map(([severity, title, explanation, href]) => ({ severity, title, explanation, href }));
}

function findRankingProblem(index) {
  const effect = "Link features, referrers and top lists", href = formatRoute("nodes", { role: "workers" });
  if (index?.ranking_views === "filling") return ["warning", "Ranking views are filling", `${effect} are not available yet.`, href];
  return index?.ranking_lag_ms > MAX_HEALTHY_LAG_MS && ["warning", "Ranking views are behind", `${effect} may omit the changes of the last ${formatDuration(index.ranking_lag_ms)}.`, href];
}

function describeStores(stores, getCause) {
  return stores.slice(0, MAX_NAMED_STORE_COUNT).map((store) => `${store.name}: ${getCause(store)}.`).join(" ");
}

function findObserverProblem({ name, worker_count, backlog, quarantined_count }, isLeaderNew) {
  const href = formatRoute("nodes", { role: "workers" });
  if (worker_count === 0 && !isLeaderNew) {
    return ["warning", `Observer ${name} has no worker`, `${formatCount(backlog, "row")} in its backlog. Start its program, or run cutwater remove-observer.`, href];
  }
  return quarantined_count > 0 && ["warning", `Observer ${name} is failing`, `${formatCount(quarantined_count, "row")} quarantined.`, href];
}

export function isStoreReporting(store) {
  return ["live", "draining"].includes(store.state);
}

/** A dead store counts even after its replicas are rebuilt, until it is drained or declared lost. */
export function isStoreSilent(store) {
  return ["suspect", "dead", "lost"].includes(store.state);
}
