# A gateway or worker that reached no node raised no alert

**Found by** a model testing the fixes of `status` and the alerts.

**Symptom.** One of two gateways and one of two workers were cut from all nodes, but not from Prometheus. No alert became pending, and a load balancer kept the gateway.

**Cause.** No rule read unreachable links, since a node that is down has its own alerts.

**Fix.** Each node exports `node_isolated`, which is 1 while every coordinator is unreachable, also through peers. `CutwaterNodeIsolated` fires after a minute of that, while a coordinator leads. A rule on `link_fault` alone cannot tell three stopped stores from three unreachable coordinators.

`status` still omits such a gateway or worker, as it omits a stopped one: the coordinators cannot tell them apart.

**Test.** `TestMetricsReportNodeThatReachesNoCoordinator` and a case in `alerts_test.yml`. Neither the metric nor the rule existed before.

**Cost.** One metric and one rule.
