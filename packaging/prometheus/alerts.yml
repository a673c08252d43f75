# Prometheus alert rules for the scrape job "tessdb". See docs/manual/runbook.md for each alert.
groups:
  - name: tessdb
    rules:
      - alert: TessdbProcessDown
        expr: up{job="tessdb"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"

      - alert: TessdbNotServing
        # Also true if no data node answers scrapes, which leaves no series to compare.
        expr: absent(tessdb_serving == 1 and on (instance) tessdb_node_id > 0)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No data node accepts requests"

      - alert: TessdbGroupOffline
        expr: max by (offline_group) (tessdb_group_offline and on (instance) tessdb_serving == 1) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.offline_group }} is offline until one of its nodes is started"

      - alert: TessdbRedundancyLost
        expr: >
          tessdb_group_live_replicas < on (instance) tessdb_group_configured_replicas
          and on (instance) tessdb_node_live == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The group of {{ $labels.instance }} has {{ $value }} live replica(s)"

      - alert: TessdbWitnessLogFilling
        expr: 50 <= max by (instance) (tessdb_witness_log_usage_percent) < 100
        labels: {severity: critical}
        annotations:
          summary: "The log that {{ $labels.instance }} keeps for absent nodes is {{ $value }}% full"

      - alert: TessdbWitnessLogFull
        expr: max by (instance) (tessdb_witness_log_usage_percent) >= 100
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has dropped log that absent nodes need to take over"

      - alert: TessdbArbitratorLost
        expr: min by (job) (tessdb_arbitrator_reachable and on (instance) tessdb_serving == 1) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Data nodes cannot reach the arbitrator"

      - alert: TessdbDurableEpochLag
        expr: >
          max by (job) (tessdb_durable_epoch_lag_milliseconds and on (instance) tessdb_serving == 1)
          > 2000
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A power loss would lose the commits of the last {{ $value }} ms"

      - alert: TessdbStandbyLag
        expr: max by (job) (tessdb_protected_epoch_lag_milliseconds) > 5000
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The loss of the primary's site would lose the commits of the last {{ $value }} ms"

      - alert: TessdbFailoverSuspended
        expr: max by (job) (tessdb_failover_suspended) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Automatic failover is on, but the loss of the primary's site would need an operator"

      - alert: TessdbSiteFenced
        expr: max by (job) (tessdb_site_fenced) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A former primary is running, and is not the standby of the other site yet"

      - alert: TessdbSubscriptionLag
        expr: max by (job) (tessdb_subscription_lag_milliseconds) > 30000
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A subscription or an archive is {{ $value }} ms behind, and the nodes retain its log"

      - alert: TessdbSubscriptionFailed
        expr: max by (job) (tessdb_failed_subscriptions > 0 or tessdb_subscription_log_overflow > 0)
        labels: {severity: critical}
        annotations:
          summary: "Changes that a subscription or an archive needs have been removed"

      - alert: TessdbDiskUnhealthy
        expr: max by (instance) (tessdb_disk_unhealthy) == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} fails, stalls or lags"

      - alert: TessdbMirrorIncomplete
        expr: max by (instance) (tessdb_incomplete_mirrors) > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "/dev/shm has no room for what a crash of {{ $labels.instance }} would lose"

      - alert: TessdbMemoryHigh
        expr: max by (instance) (tessdb_worker_memory_percent) > 85
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A worker of {{ $labels.instance }} uses {{ $value }}% of its memory"

      - alert: TessdbMemoryFull
        # The maximum over a minute keeps the alert active while deletes free a little space.
        expr: max by (instance) (max_over_time(tessdb_worker_memory_percent[1m])) >= 99
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "A worker of {{ $labels.instance }} uses {{ $value }}% of its memory and refuses writes"

      - alert: TessdbOldPrepare
        expr: max by (instance) (tessdb_oldest_prepare_age_milliseconds) > 5000
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A prepared transaction has held locks on {{ $labels.instance }} for {{ $value }} ms"

      - alert: TessdbExpiryLag
        expr: max by (instance) (tessdb_expiry_lag_milliseconds) > 10000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still has a row that expired {{ $value }} ms ago"

      - alert: TessdbConnectionsRejected
        expr: sum by (instance) (rate(tessdb_rejected_connections_total[2m])) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects connections"

      - alert: TessdbCertificateExpiring
        expr: min by (instance) (tessdb_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: critical}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: TessdbClockSkew
        expr: abs(tessdb_clock_error_milliseconds) > 5000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster's by {{ $value }} ms"

      - alert: TessdbGatewayDisconnected
        expr: time() - tessdb_gateway_last_contact_timestamp_seconds > 10
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} reaches no serving node"

      - alert: TessdbGatewayConnectionsHigh
        expr: tessdb_gateway_connections / tessdb_gateway_max_connections > 0.85
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} has {{ $value | humanizePercentage }} of its connection limit"
