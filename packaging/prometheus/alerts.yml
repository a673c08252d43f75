# Prometheus alert rules for the scrape job "tessdb". docs/runbook.md has a section for each alert.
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
        expr: max by (job) (tessdb_serving and on (instance) tessdb_node_id > 0) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No data node accepts requests"

      - alert: TessdbRedundancyLost
        expr: >
          tessdb_group_live_replicas < on (instance) tessdb_group_configured_replicas
          and on (instance) tessdb_node_live == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The group of {{ $labels.instance }} has {{ $value }} live replica(s)"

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

      - alert: TessdbDiskUnhealthy
        expr: max by (instance) (tessdb_disk_unhealthy) == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} fails, stalls or lags"

      - alert: TessdbMemoryHigh
        expr: max by (instance) (tessdb_memory_used_bytes / (tessdb_memory_limit_bytes > 0)) > 0.85
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit"

      - alert: TessdbOldPrepare
        expr: max by (instance) (tessdb_oldest_prepare_age_milliseconds) > 5000
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A prepared transaction has held locks on {{ $labels.instance }} for {{ $value }} ms"

      - alert: TessdbConnectionsRejected
        expr: sum by (instance) (rate(tessdb_rejected_connections_total[2m])) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects connections"
