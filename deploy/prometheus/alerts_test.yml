# promtool test rules alerts_test.yml. An evaluation without exp_alerts expects
# that the alert does not fire.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  # Another job's target is ignored.
  - interval: 1m
    input_series:
      - {series: 'up{job="cutwater", instance="a"}', values: 1 1 0 0 0}
      - {series: 'up{job="cutwater", instance="b"}', values: 1x4}
      - {series: 'up{job="other", instance="c"}', values: 0x4}
    alert_rule_test:
      - {eval_time: 2m, alertname: CutwaterNodeDown}
      - eval_time: 3m
        alertname: CutwaterNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: a}
            exp_annotations:
              summary: Prometheus cannot scrape a.
              runbook: docs/operations/alerts.md#cutwaternodedown

  # No node counts as isolated while the coordinators have no leader.
  - interval: 1m
    input_series:
      - {series: 'cutwater_node_isolated{job="cutwater", instance="a"}', values: 1x3}
      - {series: 'cutwater_node_isolated{job="cutwater", instance="b"}', values: 0x3}
      - {series: 'cutwater_coordinator_is_leader{job="cutwater", instance="b"}', values: 1 1 0 0}
    alert_rule_test:
      - eval_time: 1m
        alertname: CutwaterNodeIsolated
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: a}
            exp_annotations:
              summary: a reaches no coordinator.
              runbook: docs/operations/alerts.md#cutwaternodeisolated
      - {eval_time: 3m, alertname: CutwaterNodeIsolated}

  # A node that is down has alerts of its own.
  - interval: 1m
    input_series:
      - {series: 'cutwater_link_fault{job="cutwater", instance="a", address="b:7404", state="rerouted"}', values: 1x5}
      - {series: 'cutwater_link_fault{job="cutwater", instance="a", address="c:7404", state="unreachable"}', values: 1x5}
      - {series: 'cutwater_store_slow{job="cutwater", instance="d"}', values: 1x5}
      - {series: 'cutwater_cluster_node_stalled{job="cutwater", instance="a", node="e"}', values: 1x5}
      - {series: 'cutwater_store_rejected_files_total{job="cutwater", instance="d"}', values: 0x4 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: CutwaterLinkCut
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: a, address: "b:7404", state: rerouted}
            exp_annotations:
              summary: a reaches b:7404 only through a peer.
              runbook: docs/operations/alerts.md#cutwaterlinkcut
      - {eval_time: 4m, alertname: CutwaterStoreSlow}
      - eval_time: 5m
        alertname: CutwaterStoreSlow
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: d}
            exp_annotations:
              summary: d is much slower than the other stores.
              runbook: docs/operations/alerts.md#cutwaterstoreslow
      - eval_time: 1m
        alertname: CutwaterNodeStalled
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, node: e}
            exp_annotations:
              summary: e runs, but has replicas that cannot commit.
              runbook: docs/operations/alerts.md#cutwaternodestalled
      - {eval_time: 4m, alertname: CutwaterFileRejected}
      - eval_time: 5m
        alertname: CutwaterFileRejected
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater, instance: d}
            exp_annotations:
              summary: d has rejected a leader's file that differs from its own data.
              runbook: docs/operations/alerts.md#cutwaterfilerejected

  # One restart is an upgrade.
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="cutwater", instance="a"}', values: 1 2 3 4}
      - {series: 'process_start_time_seconds{job="cutwater", instance="b"}', values: 1 2 2 2}
    alert_rule_test:
      - {eval_time: 2m, alertname: CutwaterNodeRestarting}
      - eval_time: 3m
        alertname: CutwaterNodeRestarting
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: a}
            exp_annotations:
              summary: a has restarted 3 times in 15 minutes.
              runbook: docs/operations/alerts.md#cutwaternoderestarting

  - interval: 1m
    input_series:
      - {series: 'cutwater_recovery_waiting_replicas{job="cutwater", instance="a", missing_node="store-3", remedy="run: cutwater declare-lost store-3"}', values: _ 4 4 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutwaterRestartWaitsForNode}
      - eval_time: 2m
        alertname: CutwaterRestartWaitsForNode
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater, instance: a, missing_node: store-3, remedy: "run: cutwater declare-lost store-3"}
            exp_annotations:
              summary: "a has restarted and waits for store-3. Start that node or, only if no data directory was restored from a copy, run: cutwater declare-lost store-3"
              runbook: docs/operations/alerts.md#cutwaterrestartwaitsfornode
      - {eval_time: 3m, alertname: CutwaterRestartWaitsForNode}

  # The leader changes, then there is none, then no coordinator answers.
  - interval: 1m
    input_series:
      - {series: 'cutwater_node_info{job="cutwater", instance="c"}', values: 1x5}
      - {series: 'cutwater_coordinator_is_leader{job="cutwater", instance="a"}', values: 1 0 0 0 stale}
      - {series: 'cutwater_coordinator_is_leader{job="cutwater", instance="b"}', values: 0 1 0 0 stale}
    alert_rule_test:
      - {eval_time: 1m30s, alertname: CutwaterNoCoordinatorLeader}
      - eval_time: 3m
        alertname: CutwaterNoCoordinatorLeader
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater}
            exp_annotations:
              summary: No coordinator leads, so no transaction can start.
              runbook: docs/operations/alerts.md#cutwaternocoordinatorleader
      - eval_time: 5m
        alertname: CutwaterNoCoordinatorLeader
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater}
            exp_annotations:
              summary: No coordinator leads, so no transaction can start.
              runbook: docs/operations/alerts.md#cutwaternocoordinatorleader

  # A restart raises no alert. A coordinator that is cut off, and then stays a learner, does.
  - interval: 1m
    input_series:
      - {series: 'cutwater_cluster_coordinators{job="cutwater", instance="a", state="follower"}', values: 1 2 1 1 1 1 2}
      - {series: 'cutwater_cluster_coordinators{job="cutwater", instance="a", state="down"}', values: 1 0 1 1 0 0 0}
      - {series: 'cutwater_cluster_coordinators{job="cutwater", instance="a", state="learner"}', values: 0 0 0 0 1 1 0}
    alert_rule_test:
      - {eval_time: 3m, alertname: CutwaterCoordinatorMissing}
      - eval_time: 4m
        alertname: CutwaterCoordinatorMissing
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater}
            exp_annotations:
              summary: 1 coordinators are down, cut off or not voters.
              runbook: docs/operations/alerts.md#cutwatercoordinatormissing
      - {eval_time: 6m, alertname: CutwaterCoordinatorMissing}

  # The coordinator and the stores each suffice; one election does not.
  - interval: 1m
    input_series:
      - {series: 'cutwater_cluster_leaderless_shards{job="cutwater", instance="a"}', values: 4 0 2 2 0 0 0}
      - {series: 'cutwater_store_leaderless_replicas{job="cutwater", instance="b"}', values: 4 0 0 0 0 3 3}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutwaterShardsLeaderless}
      - eval_time: 3m
        alertname: CutwaterShardsLeaderless
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater}
            exp_annotations:
              summary: At least 2 shards have no leader, or a replica that does not hear from it.
              runbook: docs/operations/alerts.md#cutwatershardsleaderless
      - {eval_time: 4m, alertname: CutwaterShardsLeaderless}
      - eval_time: 6m
        alertname: CutwaterShardsLeaderless
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater}
            exp_annotations:
              summary: At least 3 shards have no leader, or a replica that does not hear from it.
              runbook: docs/operations/alerts.md#cutwatershardsleaderless

  # The alert outlasts a change of the coordinators' leader.
  - interval: 1m
    input_series:
      - {series: 'cutwater_cluster_under_replicated_shards{job="cutwater", instance="a"}', values: 5x5 stale}
      - {series: 'cutwater_cluster_under_replicated_shards{job="cutwater", instance="b"}', values: _x6 5x5}
    alert_rule_test:
      - {eval_time: 9m, alertname: CutwaterShardsUnderReplicated}
      - eval_time: 10m
        alertname: CutwaterShardsUnderReplicated
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater}
            exp_annotations:
              summary: 5 shards lack a replica.
              runbook: docs/operations/alerts.md#cutwatershardsunderreplicated

  # Without a coordinator leader, the workers are unknown.
  - interval: 1m
    input_series:
      - {series: 'cutwater_observer_backlog_rows{job="cutwater", instance="a", observer="links"}', values: 7x5}
      - {series: 'cutwater_observer_backlog_rows{job="cutwater", instance="a", observer="other"}', values: 9x5}
      - {series: 'cutwater_cluster_workers{job="cutwater", instance="b", observer="links"}', values: 2x3 stale}
      - {series: 'cutwater_cluster_shards{job="cutwater", instance="b"}', values: 8x3 stale}
    alert_rule_test:
      - eval_time: 3m
        alertname: CutwaterNoWorker
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater, observer: other}
            exp_annotations:
              summary: 9 rows wait for observer other, which no worker runs.
              runbook: docs/operations/alerts.md#cutwaternoworker
      - {eval_time: 5m, alertname: CutwaterNoWorker}

  # The oldest store decides, and a backfill is expected to take long.
  - interval: 1m
    input_series:
      - {series: 'cutwater_observer_watermark_age_seconds{job="cutwater", instance="a", observer="new"}', values: 900x4}
      - {series: 'cutwater_observer_backfilling_shards{job="cutwater", instance="b", observer="new"}', values: 1x4}
      - {series: 'cutwater_observer_watermark_age_seconds{job="cutwater", instance="a", observer="links"}', values: 0+60x4}
      - {series: 'cutwater_observer_watermark_age_seconds{job="cutwater", instance="b", observer="links"}', values: 1x4}
    alert_rule_test:
      - {eval_time: 3m, alertname: CutwaterViewsStale}
      - eval_time: 4m
        alertname: CutwaterViewsStale
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater, observer: links}
            exp_annotations:
              summary: The watermark of observer links is 4m 0s old.
              runbook: docs/operations/alerts.md#cutwaterviewsstale

  # The stores' rows add up.
  - interval: 1m
    input_series:
      - {series: 'cutwater_observer_quarantined_rows{job="cutwater", instance="a", observer="links"}', values: 1x5}
      - {series: 'cutwater_observer_quarantined_rows{job="cutwater", instance="b", observer="links"}', values: 2x5}
      - {series: 'cutwater_observer_quarantined_rows{job="cutwater", instance="b", observer="other"}', values: 0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: CutwaterRowsQuarantined}
      - eval_time: 5m
        alertname: CutwaterRowsQuarantined
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, observer: links}
            exp_annotations:
              summary: Observer links keeps failing on 3 rows.
              runbook: docs/operations/alerts.md#cutwaterrowsquarantined

  # Conflicts are not failures.
  - interval: 1m
    input_series:
      - {series: 'cutwater_observer_runs_total{job="cutwater", observer="links", outcome="failure"}', values: 0+25x15}
      - {series: 'cutwater_observer_runs_total{job="cutwater", observer="links", outcome="success"}', values: 0+75x15}
      - {series: 'cutwater_observer_runs_total{job="cutwater", observer="other", outcome="failure"}', values: 0+1x15}
      - {series: 'cutwater_observer_runs_total{job="cutwater", observer="other", outcome="conflict"}', values: 0+99x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: CutwaterObserverFailing}
      - eval_time: 15m
        alertname: CutwaterObserverFailing
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, observer: links}
            exp_annotations:
              summary: 25% of the runs of observer links fail.
              runbook: docs/operations/alerts.md#cutwaterobserverfailing

  # Queries do not dilute the ratio.
  - interval: 1m
    input_series:
      - {series: 'cutwater_gateway_request_errors_total{job="cutwater", route="/v1/ingest", code="overloaded"}', values: 0+20x20}
      - {series: 'cutwater_gateway_request_duration_seconds_count{job="cutwater", route="/v1/ingest"}', values: 0+100x20}
      - {series: 'cutwater_gateway_request_duration_seconds_count{job="cutwater", route="/v1/count"}', values: 0+9000x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: CutwaterIngestThrottled}
      - eval_time: 20m
        alertname: CutwaterIngestThrottled
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater}
            exp_annotations:
              summary: 20% of the ingest requests get status 429.
              runbook: docs/operations/alerts.md#cutwateringestthrottled

  # Bad requests, and waits that time out, are not the gateway's errors.
  - interval: 1m
    input_series:
      - {series: 'cutwater_gateway_request_errors_total{job="cutwater", instance="a", route="/v1/count", code="unavailable"}', values: 0+10x10}
      - {series: 'cutwater_gateway_request_duration_seconds_count{job="cutwater", instance="a", route="/v1/count"}', values: 0+100x10}
      - {series: 'cutwater_gateway_request_errors_total{job="cutwater", instance="b", route="/v1/count", code="invalid_request"}', values: 0+50x10}
      - {series: 'cutwater_gateway_request_errors_total{job="cutwater", instance="b", route="/v1/wait", code="timeout"}', values: 0+50x10}
      - {series: 'cutwater_gateway_request_duration_seconds_count{job="cutwater", instance="b", route="/v1/count"}', values: 0+100x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: CutwaterGatewayErrors}
      - eval_time: 10m
        alertname: CutwaterGatewayErrors
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater, instance: a}
            exp_annotations:
              summary: 10% of the requests to a get a 5xx status.
              runbook: docs/operations/alerts.md#cutwatergatewayerrors

  # a is slow, b is fast, and c hangs.
  - interval: 1m
    input_series:
      - {series: 'cutwater_log_fsync_duration_seconds_bucket{job="cutwater", instance="a", le="0.25"}', values: 0x10}
      - {series: 'cutwater_log_fsync_duration_seconds_bucket{job="cutwater", instance="a", le="0.5"}', values: 0+60x10}
      - {series: 'cutwater_log_fsync_duration_seconds_bucket{job="cutwater", instance="a", le="+Inf"}', values: 0+60x10}
      - {series: 'cutwater_log_fsync_duration_seconds_bucket{job="cutwater", instance="b", le="0.25"}', values: 0+60x10}
      - {series: 'cutwater_log_fsync_duration_seconds_bucket{job="cutwater", instance="b", le="+Inf"}', values: 0+60x10}
      - {series: 'cutwater_log_pending_write_age_seconds{job="cutwater", instance="c"}', values: 0+60x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: CutwaterSlowFsync}
      - eval_time: 10m
        alertname: CutwaterSlowFsync
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: a}
            exp_annotations:
              summary: Log writes on a take 497.5ms.
              runbook: docs/operations/alerts.md#cutwaterslowfsync
          - exp_labels: {severity: warning, job: cutwater, instance: c}
            exp_annotations:
              summary: Log writes on c take 10m 0s.
              runbook: docs/operations/alerts.md#cutwaterslowfsync

  # a has 10% left, b 20%, and c 40% with a reserve of 30%.
  - interval: 1m
    input_series:
      - {series: 'cutwater_disk_available_bytes{job="cutwater", instance="a"}', values: 10x5}
      - {series: 'cutwater_disk_size_bytes{job="cutwater", instance="a"}', values: 100x5}
      - {series: 'cutwater_disk_available_bytes{job="cutwater", instance="b"}', values: 20x5}
      - {series: 'cutwater_disk_size_bytes{job="cutwater", instance="b"}', values: 100x5}
      - {series: 'cutwater_disk_available_bytes{job="cutwater", instance="c"}', values: 40x5}
      - {series: 'cutwater_disk_size_bytes{job="cutwater", instance="c"}', values: 100x5}
      - {series: 'cutwater_disk_reserve_bytes{job="cutwater", instance="c"}', values: 30x5}
      - {series: 'cutwater_cluster_disks_full{job="cutwater", instance="c"}', values: 1x5}
    alert_rule_test:
      - eval_time: 5m
        alertname: CutwaterDiskAlmostFull
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater, instance: a}
            exp_annotations:
              summary: a has 10% of its disk left.
              runbook: docs/operations/alerts.md#cutwaterdiskalmostfull
          - exp_labels: {severity: critical, job: cutwater, instance: c}
            exp_annotations:
              summary: c has 40% of its disk left.
              runbook: docs/operations/alerts.md#cutwaterdiskalmostfull
      - eval_time: 5m
        alertname: CutwaterDisksFull
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater}
            exp_annotations:
              summary: New writes are refused, because the stores' disks are full.
              runbook: docs/operations/alerts.md#cutwaterdisksfull

  # With a retention of 10 minutes, the limit is 80 minutes.
  - interval: 1m
    input_series:
      - {series: 'cutwater_store_safe_point_age_seconds{job="cutwater", instance="a"}', values: 600+60x90}
      - {series: 'cutwater_coordinator_gc_retention_seconds{job="cutwater", instance="b"}', values: 600x90}
    alert_rule_test:
      - {eval_time: 80m, alertname: CutwaterGarbageCollectionStalled}
      - eval_time: 90m
        alertname: CutwaterGarbageCollectionStalled
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater}
            exp_annotations:
              summary: The safe point is 1h 40m 0s old, so old versions accumulate.
              runbook: docs/operations/alerts.md#cutwatergarbagecollectionstalled

  # slow passes half its limit after an hour, and explains the age of the safe point. A disk is low from minute 100.
  - interval: 1m
    input_series:
      - {series: 'cutwater_feed_lag_seconds{job="cutwater", instance="b", feed="slow"}', values: 0+60x110}
      - {series: 'cutwater_feed_max_lag_seconds{job="cutwater", instance="b", feed="slow"}', values: 7200x110}
      - {series: 'cutwater_feed_lag_seconds{job="cutwater", instance="b", feed="daily"}', values: 0+60x110}
      - {series: 'cutwater_feed_max_lag_seconds{job="cutwater", instance="b", feed="daily"}', values: 86400x110}
      - {series: 'cutwater_feed_lag_seconds{job="cutwater", instance="b", feed="current"}', values: 5x110}
      - {series: 'cutwater_feed_expired{job="cutwater", instance="b", feed="slow"}', values: 0x110}
      - {series: 'cutwater_feed_expired{job="cutwater", instance="b", feed="old"}', values: 1x110}
      - {series: 'cutwater_cluster_feed_lag_seconds{job="cutwater", instance="b"}', values: 0+60x110}
      - {series: 'cutwater_cluster_low_disks{job="cutwater", instance="b"}', values: 0x99 1x10}
      - {series: 'cutwater_store_safe_point_age_seconds{job="cutwater", instance="a"}', values: 600+60x110}
      - {series: 'cutwater_coordinator_gc_retention_seconds{job="cutwater", instance="b"}', values: 600x110}
    alert_rule_test:
      - {eval_time: 60m, alertname: CutwaterFeedLagging}
      - {eval_time: 110m, alertname: CutwaterGarbageCollectionStalled}
      - eval_time: 70m
        alertname: CutwaterFeedLagging
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, feed: slow}
            exp_annotations:
              summary: "Feed slow lags by 1h 10m 0s, and may expire."
              runbook: docs/operations/alerts.md#cutwaterfeedlagging
      - eval_time: 105m
        alertname: CutwaterFeedLagging
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, feed: slow}
            exp_annotations:
              summary: "Feed slow lags by 1h 45m 0s, and may expire."
              runbook: docs/operations/alerts.md#cutwaterfeedlagging
          - exp_labels: {severity: warning, job: cutwater, feed: daily}
            exp_annotations:
              summary: "Feed daily lags by 1h 45m 0s, and may expire."
              runbook: docs/operations/alerts.md#cutwaterfeedlagging
      - eval_time: 1m
        alertname: CutwaterFeedExpired
        exp_alerts:
          - exp_labels: {severity: critical, job: cutwater, feed: old}
            exp_annotations:
              summary: Feed old has expired.
              runbook: docs/operations/alerts.md#cutwaterfeedexpired

  # A feed with a long limit, the pin of a current chain, and that of a chain whose increment is late.
  - interval: 1m
    input_series:
      - {series: 'cutwater_feed_lag_seconds{job="cutwater", instance="b", feed="unlimited"}', values: 90000x5}
      - {series: 'cutwater_feed_max_lag_seconds{job="cutwater", instance="b", feed="unlimited"}', values: 1e9x5}
      - {series: 'cutwater_feed_lag_seconds{job="cutwater", instance="b", feed="cutwater-backup.current"}', values: 90000x5}
      - {series: 'cutwater_feed_max_lag_seconds{job="cutwater", instance="b", feed="cutwater-backup.current"}', values: 172800x5}
      - {series: 'cutwater_feed_lag_seconds{job="cutwater", instance="b", feed="cutwater-backup.late"}', values: 133200x5}
      - {series: 'cutwater_feed_max_lag_seconds{job="cutwater", instance="b", feed="cutwater-backup.late"}', values: 172800x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: CutwaterFeedLagging
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, feed: unlimited}
            exp_annotations:
              summary: "Feed unlimited lags by 1d 1h 0m 0s, and may expire."
              runbook: docs/operations/alerts.md#cutwaterfeedlagging
          - exp_labels: {severity: warning, job: cutwater, feed: cutwater-backup.late}
            exp_annotations:
              summary: "Feed cutwater-backup.late lags by 1d 13h 0m 0s, and may expire."
              runbook: docs/operations/alerts.md#cutwaterfeedlagging

  # a is above its budget, and b below.
  - interval: 1m
    input_series:
      - {series: 'process_resident_memory_bytes{job="cutwater", instance="a"}', values: 120x5}
      - {series: 'cutwater_memory_budget_bytes{job="cutwater", instance="a"}', values: 100x5}
      - {series: 'process_resident_memory_bytes{job="cutwater", instance="b"}', values: 95x5}
      - {series: 'cutwater_memory_budget_bytes{job="cutwater", instance="b"}', values: 100x5}
    alert_rule_test:
      - eval_time: 5m
        alertname: CutwaterMemoryOverBudget
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: a}
            exp_annotations:
              summary: a uses 120% of its --memory.
              runbook: docs/operations/alerts.md#cutwatermemoryoverbudget

  # The node certificate expires after 30 days and 90 seconds, the other after a year.
  - interval: 1m
    input_series:
      - {series: 'cutwater_certificate_expiry_timestamp_seconds{job="cutwater", instance="a", certificate="node"}', values: 2592090x2}
      - {series: 'cutwater_certificate_expiry_timestamp_seconds{job="cutwater", instance="a", certificate="gateway"}', values: 31536000x2}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutwaterCertificateExpiring}
      - eval_time: 2m
        alertname: CutwaterCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, job: cutwater, instance: a, certificate: node}
            exp_annotations:
              summary: The node certificate of a expires within 30 days.
              runbook: docs/operations/alerts.md#cutwatercertificateexpiring
