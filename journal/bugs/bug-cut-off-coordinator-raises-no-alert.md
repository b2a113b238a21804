# A coordinator that was cut off raised no alert

**Found by** a model testing the operator's tools.

**Symptom.** A firewall cut one of three coordinators from all nodes, but not from Prometheus. `status` listed it as `down`, and no alert was pending, although one more restart would stop the cluster.

**Cause.** No rule read the coordinators' states.

**Fix.** `CutwaterCoordinatorMissing` fires once the leader has listed a coordinator as `down` or `learner` for 2 minutes.

**Test.** A case of `deploy/prometheus/alerts_test.yml`.

**Cost.** A stopped coordinator raises two warnings. A gateway that is cut off alerts only once it gets requests, with `CutwaterGatewayErrors`.
