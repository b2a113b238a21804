# Gateways and Go programs of v0.4.0 keep serving after `upgrade finalize`

**Who found it:** a model testing the version gates.

**How it shows:** `upgrade finalize` succeeds while a gateway has v0.4.0. After a revert of a not-modified record, that gateway returns a `last_seen_at` that no record had. So does `linkindex.ReadLastSeenTimes` of v0.4.0.

**Cause:** `SelectFinalVersion` checks only coordinators and stores, and v0.4.0 decodes a revocation as a record.

**Open,** as `old-gateway-serves-after-finalize`. No fix was attempted. A refusal would cover running gateways, but neither those that start later nor Go programs.

**Test:** `TestFinalizeRefusesGatewayOfEarlierRelease`, which is marked as expected to fail. It covers only the missing refusal.
