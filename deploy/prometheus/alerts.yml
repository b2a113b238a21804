# Each cluster is one Prometheus job whose name starts with "cutwater". The
# annotation "runbook" is a path in the repository and in the release archive.
groups:
  - name: cutwater
    rules:
      - alert: CutwaterNodeDown
        expr: up{job=~"cutwater.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
          runbook: docs/operations/alerts.md#cutwaternodedown

      - alert: CutwaterNodeRestarting
        expr: changes(process_start_time_seconds{job=~"cutwater.*"}[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 15 minutes."
          runbook: docs/operations/alerts.md#cutwaternoderestarting

      - alert: CutwaterNoCoordinatorLeader
        expr: count by (job) (cutwater_node_info) unless on (job) cutwater_coordinator_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads, so no transaction can start."
          runbook: docs/operations/alerts.md#cutwaternocoordinatorleader

      # CutwaterNodeDown misses a coordinator that Prometheus reaches, but its leader does not.
      - alert: CutwaterCoordinatorMissing
        expr: sum by (job) (max by (job, state) (cutwater_cluster_coordinators{state=~"down|learner"})) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} coordinators are down, cut off or not voters."
          runbook: docs/operations/alerts.md#cutwatercoordinatormissing

      - alert: CutwaterShardsLeaderless
        expr: |
          max by (job) (cutwater_cluster_leaderless_shards) > 0
          or max by (job) (cutwater_store_leaderless_replicas) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "At least {{ $value }} shards have no leader, or a replica that does not hear from it."
          runbook: docs/operations/alerts.md#cutwatershardsleaderless

      - alert: CutwaterRestartWaitsForNode
        expr: cutwater_recovery_waiting_replicas > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has restarted and waits for {{ $labels.missing_node }}. Start that node or, only if no data directory was restored from a copy, {{ $labels.remedy }}"
          runbook: docs/operations/alerts.md#cutwaterrestartwaitsfornode

      - alert: CutwaterShardsUnderReplicated
        expr: max by (job) (cutwater_cluster_under_replicated_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica."
          runbook: docs/operations/alerts.md#cutwatershardsunderreplicated

      - alert: CutwaterNoWorker
        expr: |
          sum by (job, observer) (cutwater_observer_backlog_rows) > 0
          and on (job) cutwater_cluster_shards
          unless on (job, observer) cutwater_cluster_workers
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} rows wait for observer {{ $labels.observer }}, which no worker runs."
          runbook: docs/operations/alerts.md#cutwaternoworker

      - alert: CutwaterViewsStale
        expr: |
          max by (job, observer) (cutwater_observer_watermark_age_seconds) > 60
          unless on (job, observer) cutwater_observer_backfilling_shards > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The watermark of observer {{ $labels.observer }} is {{ $value | humanizeDuration }} old."
          runbook: docs/operations/alerts.md#cutwaterviewsstale

      - alert: CutwaterRowsQuarantined
        expr: sum by (job, observer) (cutwater_observer_quarantined_rows) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Observer {{ $labels.observer }} keeps failing on {{ $value }} rows."
          runbook: docs/operations/alerts.md#cutwaterrowsquarantined

      - alert: CutwaterObserverFailing
        expr: |
          sum by (job, observer) (rate(cutwater_observer_runs_total{outcome="failure"}[5m]))
            / sum by (job, observer) (rate(cutwater_observer_runs_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the runs of observer {{ $labels.observer }} fail."
          runbook: docs/operations/alerts.md#cutwaterobserverfailing

      - alert: CutwaterIngestThrottled
        expr: |
          sum by (job) (rate(cutwater_gateway_request_errors_total{route="/v1/ingest", code="overloaded"}[5m]))
            / sum by (job) (rate(cutwater_gateway_request_duration_seconds_count{route="/v1/ingest"}[5m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the ingest requests get status 429."
          runbook: docs/operations/alerts.md#cutwateringestthrottled

      - alert: CutwaterGatewayErrors
        expr: |
          sum by (job, instance) (rate(cutwater_gateway_request_errors_total{route!="/v1/wait", code=~"internal|unavailable|timeout"}[5m]))
            / sum by (job, instance) (rate(cutwater_gateway_request_duration_seconds_count{route!="/v1/wait"}[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests to {{ $labels.instance }} get a 5xx status."
          runbook: docs/operations/alerts.md#cutwatergatewayerrors

      - alert: CutwaterLinkCut
        expr: cutwater_link_fault{state="rerouted"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $labels.address }} only through a peer."
          runbook: docs/operations/alerts.md#cutwaterlinkcut

      # Without a leader, CutwaterNoCoordinatorLeader fires instead.
      - alert: CutwaterNodeIsolated
        expr: cutwater_node_isolated == 1 and on (job) cutwater_coordinator_is_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no coordinator."
          runbook: docs/operations/alerts.md#cutwaternodeisolated

      - alert: CutwaterStoreSlow
        expr: cutwater_store_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than the other stores."
          runbook: docs/operations/alerts.md#cutwaterstoreslow

      - alert: CutwaterNodeStalled
        expr: max by (job, node) (cutwater_cluster_node_stalled) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs, but has replicas that cannot commit."
          runbook: docs/operations/alerts.md#cutwaternodestalled

      - alert: CutwaterFileRejected
        expr: cutwater_store_rejected_files_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has rejected a leader's file that differs from its own data."
          runbook: docs/operations/alerts.md#cutwaterfilerejected

      - alert: CutwaterSlowFsync
        expr: |
          cutwater_log_pending_write_age_seconds > 5
          or histogram_quantile(0.99, rate(cutwater_log_fsync_duration_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Log writes on {{ $labels.instance }} take {{ $value | humanizeDuration }}."
          runbook: docs/operations/alerts.md#cutwaterslowfsync

      - alert: CutwaterDiskAlmostFull
        expr: |
          cutwater_disk_available_bytes / cutwater_disk_size_bytes
            and (cutwater_disk_available_bytes < 0.15 * cutwater_disk_size_bytes or cutwater_disk_available_bytes < 1.5 * cutwater_disk_reserve_bytes)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          runbook: docs/operations/alerts.md#cutwaterdiskalmostfull

      - alert: CutwaterDisksFull
        expr: max by (job) (cutwater_cluster_disks_full) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: New writes are refused, because the stores' disks are full.
          runbook: docs/operations/alerts.md#cutwaterdisksfull

      - alert: CutwaterGarbageCollectionStalled
        expr: |
          max by (job) (cutwater_store_safe_point_age_seconds)
            > 2 * max by (job) (cutwater_coordinator_gc_retention_seconds) + 3600
              + (max by (job) (cutwater_cluster_feed_lag_seconds) or 0 * max by (job) (cutwater_coordinator_gc_retention_seconds))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The safe point is {{ $value | humanizeDuration }} old, so old versions accumulate."
          runbook: docs/operations/alerts.md#cutwatergarbagecollectionstalled

      # The pin of a backup normally lags by half its limit. The last condition precedes an expiry for lack of disk space.
      - alert: CutwaterFeedLagging
        expr: |
          max by (job, feed) (cutwater_feed_lag_seconds{feed!~"cutwater-backup[.].*"} > clamp_max(cutwater_feed_max_lag_seconds / 2, 86400))
            or max by (job, feed) (cutwater_feed_lag_seconds > cutwater_feed_max_lag_seconds * 3 / 4)
            or (max by (job, feed) (cutwater_feed_lag_seconds) > on (job) group_left max by (job) (cutwater_coordinator_gc_retention_seconds)
              and on (job) max by (job) (cutwater_cluster_low_disks) > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Feed {{ $labels.feed }} lags by {{ $value | humanizeDuration }}, and may expire."
          runbook: docs/operations/alerts.md#cutwaterfeedlagging

      - alert: CutwaterFeedExpired
        expr: max by (job, feed) (cutwater_feed_expired) > 0
        labels: {severity: critical}
        annotations:
          summary: "Feed {{ $labels.feed }} has expired."
          runbook: docs/operations/alerts.md#cutwaterfeedexpired

      - alert: CutwaterMemoryOverBudget
        expr: process_resident_memory_bytes / cutwater_memory_budget_bytes > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its --memory."
          runbook: docs/operations/alerts.md#cutwatermemoryoverbudget

      - alert: CutwaterCertificateExpiring
        expr: cutwater_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."
          runbook: docs/operations/alerts.md#cutwatercertificateexpiring
