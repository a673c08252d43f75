# For `promtool test rules`. tests/integration/test_monitoring.py causes the other alerts on a cluster.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'tessdb_serving{job="tessdb",instance="a",thread="control"}', values: 1x40}
      - {series: 'tessdb_node_id{job="tessdb",instance="a",thread="main"}', values: 1x40}
      - {series: 'tessdb_group_offline{instance="a",offline_group="3"}', values: 0x6 1x33}
      - {series: 'tessdb_gateway_connections{instance="g"}', values: 10x6 99x33}
      - {series: 'tessdb_gateway_max_connections{instance="g"}', values: 100x40}
      - {series: 'tessdb_gateway_last_contact_timestamp_seconds{instance="g"}', values: 0+10x6 60x33}
      - {series: 'tessdb_certificate_expiry_timestamp_seconds{instance="a"}', values: 2592100x40}
      - {series: 'tessdb_clock_error_milliseconds{instance="a"}', values: 0x6 -9000x33}
      - series: tessdb_durable_epoch_lag_milliseconds{job="tessdb",instance="a",thread="control"}
        values: 100x6 3000x33
      - {series: 'tessdb_protected_epoch_lag_milliseconds{instance="a"}', values: 200x6 9000x33}
      - {series: 'tessdb_witness_log_usage_percent{instance="a"}', values: 49x6 50x33}
      - {series: 'tessdb_witness_log_usage_percent{instance="b"}', values: 0x6 100x33}
      - {series: 'tessdb_failover_suspended{instance="a"}', values: 0x6 1x33}
      - {series: 'tessdb_site_fenced{instance="b"}', values: 0x6 1x33}
      - {series: 'tessdb_subscription_lag_milliseconds{instance="a"}', values: 1200x6 90000x33}
      - {series: 'tessdb_failed_subscriptions{instance="a"}', values: 0x40}
      - {series: 'tessdb_subscription_log_overflow{instance="a"}', values: 0x6 1x33}
      - {series: 'tessdb_disk_unhealthy{instance="a",thread="control"}', values: 0x6 1x33}
      - {series: 'tessdb_incomplete_mirrors{instance="a",thread="worker-0"}', values: 0x6 1x33}
      - series: tessdb_oldest_prepare_age_milliseconds{instance="a",thread="worker-0"}
        values: 2x6 6000x33
      - series: tessdb_expiry_lag_milliseconds{instance="a",thread="worker-0"}
        values: 200x6 15000x33
      - series: tessdb_rejected_connections_total{instance="a",thread="control"}
        values: 0x6 0+10x33
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TessdbClockSkew"}', value: 1}
          - {labels: '{alertname="TessdbConnectionsRejected"}', value: 1}
          - {labels: '{alertname="TessdbDiskUnhealthy"}', value: 1}
          - {labels: '{alertname="TessdbDurableEpochLag"}', value: 1}
          - {labels: '{alertname="TessdbExpiryLag"}', value: 1}
          - {labels: '{alertname="TessdbCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TessdbGatewayConnectionsHigh"}', value: 1}
          - {labels: '{alertname="TessdbGatewayDisconnected"}', value: 1}
          - {labels: '{alertname="TessdbGroupOffline"}', value: 1}
          - {labels: '{alertname="TessdbMirrorIncomplete"}', value: 1}
          - {labels: '{alertname="TessdbOldPrepare"}', value: 1}
          - {labels: '{alertname="TessdbFailoverSuspended"}', value: 1}
          - {labels: '{alertname="TessdbSiteFenced"}', value: 1}
          - {labels: '{alertname="TessdbStandbyLag"}', value: 1}
          - {labels: '{alertname="TessdbSubscriptionFailed"}', value: 1}
          - {labels: '{alertname="TessdbSubscriptionLag"}', value: 1}
          - {labels: '{alertname="TessdbWitnessLogFilling"}', value: 1}
          - {labels: '{alertname="TessdbWitnessLogFull"}', value: 1}
  - name: All processes are down
    interval: 10s
    input_series:
      - {series: 'up{job="tessdb",instance="a"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="TessdbNotServing"}', value: 1}]
  - name: One partition is full, or holds more than a lowered limit
    interval: 10s
    input_series:
      - {series: 'tessdb_worker_memory_percent{instance="a",thread="worker-0"}', values: 10x10}
      - {series: 'tessdb_worker_memory_percent{instance="a",thread="worker-1"}', values: 100x10}
      - {series: 'tessdb_worker_memory_percent{instance="b",thread="worker-0"}', values: 250x10}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",severity="critical",alertname="TessdbMemoryFull"})
        eval_time: 1m
        exp_samples: [{value: 2}]
