# Prometheus alert rules. docs/how-to/runbook.md has a section for each.
# They assume that one Prometheus scrapes one organisation: a bank's gateways, or the coordinators.
groups:
  - name: tenbridge-search
    rules:
      - alert: SearchesFailing
        expr: >-
          sum(rate(tenbridge_search_errors_total{code!~"overloaded|invalid_request|limit_exceeded|request_too_large|unauthenticated|permission_denied"}[5m]))
          > 0.01 * (sum(rate(tenbridge_search_latency_seconds_count[5m])) + sum(rate(tenbridge_search_errors_total[5m])))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of searches fail"
          runbook: docs/how-to/runbook.md#searchesfailing

      - alert: SearchTokensRefused
        expr: >-
          sum(rate(tenbridge_search_errors_total{code=~"unauthenticated|permission_denied"}[5m]))
          > 0.1 * (sum(rate(tenbridge_search_latency_seconds_count[5m])) + sum(rate(tenbridge_search_errors_total[5m])))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 10% of searches are refused for their token"
          runbook: docs/how-to/runbook.md#searchtokensrefused

      - alert: SearchesShed
        expr: >-
          sum by (instance) (rate(tenbridge_search_errors_total{code="overloaded"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses searches with 429"
          runbook: docs/how-to/runbook.md#searchesshed

      - alert: SearchLatencyHigh
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(tenbridge_search_latency_seconds_bucket[5m]))) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of search latency is above 100 ms"
          runbook: docs/how-to/runbook.md#searchlatencyhigh

      - alert: SiteMissing
        expr: >-
          sum by (site, reason) (rate(tenbridge_search_missing_sites_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Searches do not cover {{ $labels.site }}: {{ $labels.reason }}"
          runbook: docs/how-to/runbook.md#sitemissing

      - alert: HedgeRateHigh
        expr: >-
          sum(rate(tenbridge_hedged_shard_scans_total[5m])) > 0.15 * sum(rate(tenbridge_shard_scans_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "More than 15% of shard scans are hedges"
          runbook: docs/how-to/runbook.md#hedgeratehigh

  - name: tenbridge-site
    rules:
      - alert: ProcessDown
        expr: >-
          up{job=~"tenbridge-.*"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          runbook: docs/how-to/runbook.md#processdown

      - alert: NodeDown
        expr: >-
          max by (node) (tenbridge_node_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer"
          runbook: docs/how-to/runbook.md#nodedown

      - alert: ShardWithoutLeader
        expr: >-
          max by (shard) (tenbridge_shard_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} accepts no writes"
          runbook: docs/how-to/runbook.md#shardwithoutleader

      - alert: ReplicaBehind
        expr: >-
          max by (node, shard) (tenbridge_replica_caught_up) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not keep up with shard {{ $labels.shard }}"
          runbook: docs/how-to/runbook.md#replicabehind

      - alert: NodeProblem
        expr: >-
          max by (node) (tenbridge_node_problems) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports a problem"
          runbook: docs/how-to/runbook.md#nodeproblem

      - alert: ErasureOverdue
        expr: >-
          max by (node) (tenbridge_erasure_overdue_seconds) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has missed its erasure deadline"
          runbook: docs/how-to/runbook.md#erasureoverdue

      - alert: LeasesLapsing
        expr: >-
          max by (node) (increase(tenbridge_lease_lapses_total[15m])) > 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Read leases on {{ $labels.node }} keep lapsing"
          runbook: docs/how-to/runbook.md#leaseslapsing

      - alert: BuildStalled
        expr: >-
          max by (version) (tenbridge_build_fraction < 1 and changes(tenbridge_build_fraction[30m]) == 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The build of version {{ $labels.version }} makes no progress"
          runbook: docs/how-to/runbook.md#buildstalled

      - alert: DiskSpaceLow
        expr: >-
          min by (process) (tenbridge_disk_free_bytes / clamp_min(tenbridge_disk_size_bytes, 1)) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has less than 15% of its disk left"
          runbook: docs/how-to/runbook.md#diskspacelow

      - alert: AuditLogFailing
        expr: >-
          max by (process) (tenbridge_audit_failing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} cannot write its audit log, and refuses requests"
          runbook: docs/how-to/runbook.md#auditlogfailing

      - alert: AuditArchiveOverdue
        expr: >-
          max by (process) (tenbridge_audit_archive_overdue) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} keeps expired audit files that are not archived"
          runbook: docs/how-to/runbook.md#auditarchiveoverdue

      - alert: WebhookFailing
        expr: >-
          sum by (process) (increase(tenbridge_webhook_failures_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} cannot deliver watch events to the webhook"
          runbook: docs/how-to/runbook.md#webhookfailing

      - alert: CertificateExpiring
        expr: >-
          min by (process) (tenbridge_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.process }} expires within 30 days"
          runbook: docs/how-to/runbook.md#certificateexpiring

      - alert: AuthorityExpiring
        expr: >-
          min(tenbridge_authority_expiry_timestamp_seconds) - time() < 180 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "This organisation's certificate authority expires within 180 days"
          runbook: docs/how-to/runbook.md#authorityexpiring

      - alert: ReloadFailed
        expr: >-
          max by (process) (tenbridge_reload_failed) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} could not reload its files"
          runbook: docs/how-to/runbook.md#reloadfailed

      - alert: RestartRequired
        expr: >-
          max by (process) (tenbridge_restart_required) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has changed settings that need a restart"
          runbook: docs/how-to/runbook.md#restartrequired

  - name: tenbridge-consortium
    rules:
      - alert: NoCoordinatorLeader
        expr: >-
          max(tenbridge_coordinator_is_leader) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads"
          runbook: docs/how-to/runbook.md#nocoordinatorleader

      - alert: SiteUnreachable
        expr: >-
          max by (site) (tenbridge_coordinator_site_reachable) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The coordinator cannot reach {{ $labels.site }}"
          runbook: docs/how-to/runbook.md#siteunreachable

      - alert: RoundFailed
        expr: >-
          max(tenbridge_coordinator_rounds_total{state="failed"})
          > min(min_over_time(tenbridge_coordinator_rounds_total{state="failed"}[1h]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A training round failed"
          runbook: docs/how-to/runbook.md#roundfailed

      - alert: TrainingStopped
        expr: max(tenbridge_coordinator_training_stopped) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Too few banks trained, so the last round committed only term statistics"
          runbook: docs/how-to/runbook.md#trainingstopped

      - alert: RolloutOverdue
        expr: >-
          max(tenbridge_coordinator_build_age_seconds) > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A version has been building for more than 6 hours"
          runbook: docs/how-to/runbook.md#rolloutoverdue

      - alert: RetirementStuck
        expr: >-
          max(tenbridge_coordinator_retirement_complete) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A cutover has not completed"
          runbook: docs/how-to/runbook.md#retirementstuck
