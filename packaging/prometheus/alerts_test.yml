# For `promtool test rules`. tests/integration/test_monitoring.py causes the other alerts on a cluster.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'tessdb_serving{job="tessdb",instance="a",thread="control"}', values: 1x40}
      - series: tessdb_durable_epoch_lag_milliseconds{job="tessdb",instance="a",thread="control"}
        values: 100x6 3000x33
      - {series: 'tessdb_disk_unhealthy{instance="a",thread="control"}', values: 0x6 1x33}
      - series: tessdb_oldest_prepare_age_milliseconds{instance="a",thread="worker-0"}
        values: 2x6 6000x33
      - series: tessdb_rejected_connections_total{instance="a",thread="control"}
        values: 0x6 0+10x33
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TessdbConnectionsRejected"}', value: 1}
          - {labels: '{alertname="TessdbDiskUnhealthy"}', value: 1}
          - {labels: '{alertname="TessdbDurableEpochLag"}', value: 1}
          - {labels: '{alertname="TessdbOldPrepare"}', value: 1}
