# A worker that reached no coordinator held its claims without limit

**Found by** a model testing transactions and observers.

**Symptom.** One row stayed claimed, and held the watermark back, although a second worker was healthy.

**Cause.** The worker waited for the timestamp of its next round without a timeout, and renewed its claims meanwhile.

**Fix.** After 10 s without a timestamp it lets its claims expire, and it starts no poll until it has one. A batch whose `Begin` fails is reported as a whole, instead of being halved with a minute for each part.

**Tests.** `TestWorkerWithoutCoordinatorsReleasesItsClaims`.
