# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: every alert fires for the faulty instance and none for the healthy one
    interval: 1m
    input_series:
      - series: 'up{instance="healthy",job="pagepool"}'
        values: 1+0x30
      - series: 'up{instance="faulty",job="pagepool"}'
        values: 0+0x30
      - series: 'pagepool_writes_stopped{instance="healthy"}'
        values: 0+0x30
      - series: 'pagepool_writes_stopped{instance="faulty"}'
        values: 1+0x30
      - series: 'pagepool_supervisor_delay_seconds{instance="healthy"}'
        values: 0.1+0x30
      - series: 'pagepool_supervisor_delay_seconds{instance="faulty"}'
        values: 0+60x30
      - series: 'pagepool_pending_writes{instance="healthy"}'
        values: 9+0x30
      - series: 'pagepool_pending_writes{instance="faulty"}'
        values: 9+0x30
      - series: 'pagepool_written_pages_total{instance="healthy"}'
        values: 0+5x30
      - series: 'pagepool_written_pages_total{instance="faulty"}'
        values: 5+0x30
      - series: 'pagepool_pending_disk_reads{instance="healthy"}'
        values: 9+0x30
      - series: 'pagepool_pending_disk_reads{instance="faulty"}'
        values: 9+0x30
      - series: 'pagepool_misses_total{instance="healthy"}'
        values: 0+5x30
      - series: 'pagepool_misses_total{instance="faulty"}'
        values: 5+0x30
      - series: 'pagepool_file_error{instance="healthy"}'
        values: 0+0x30
      - series: 'pagepool_file_error{instance="faulty"}'
        values: 1+0x30
      - series: 'pagepool_refused_clients_total{instance="healthy"}'
        values: 3+0x30
      - series: 'pagepool_refused_clients_total{instance="faulty"}'
        values: 0+1x30
      - series: 'pagepool_disk_available_bytes{instance="healthy",directory="data"}'
        values: 10+0x30
      - series: 'pagepool_disk_available_bytes{instance="faulty",directory="data"}'
        values: 4+0x30
      - series: 'pagepool_disk_bytes{instance="healthy",directory="data"}'
        values: 100+0x30
      - series: 'pagepool_disk_bytes{instance="faulty",directory="data"}'
        values: 100+0x30
      - series: 'up{instance="healthy",job="pagepool-autoscaler"}'
        values: 1+0x30
      - series: 'up{instance="faulty",job="pagepool-autoscaler"}'
        values: 0+0x30
      - series: 'pagepool_autoscaler_host_up{instance="healthy",address="a:1"}'
        values: 1+0x30
      - series: 'pagepool_autoscaler_host_up{instance="faulty",address="a:1"}'
        values: 0+0x30
      - series: 'pagepool_autoscaler_hosts_file_error{instance="healthy"}'
        values: 0+0x30
      - series: 'pagepool_autoscaler_hosts_file_error{instance="faulty"}'
        values: 1+0x30
      - series: 'pagepool_autoscaler_events_total{instance="healthy",event="regression"}'
        values: 1+0x30
      - series: 'pagepool_autoscaler_events_total{instance="faulty",event="regression"}'
        values: 0+1x30
      - series: 'pagepool_unreserved_bytes{instance="healthy"}'
        values: 5+0x30
      - series: 'pagepool_unreserved_bytes{instance="faulty"}'
        values: 50+0x30
      - series: 'pagepool_read_errors_total{instance="healthy"}'
        values: 3+0x30
      - series: 'pagepool_read_errors_total{instance="faulty"}'
        values: 0+1x30
      - series: 'pagepool_crash_loop{instance="healthy"}'
        values: 0+0x30
      - series: 'pagepool_crash_loop{instance="faulty"}'
        values: 1+0x30
      - series: 'pagepool_failed_checkpoints_total{instance="healthy"}'
        values: 3+0x30
      - series: 'pagepool_failed_checkpoints_total{instance="faulty"}'
        values: 0+1x30
      - series: 'pagepool_log_bytes{instance="healthy"}'
        values: 100+0x30
      - series: 'pagepool_log_bytes{instance="faulty"}'
        values: 100+0x30
      - series: 'pagepool_log_used_bytes{instance="healthy"}'
        values: 70+0x30
      - series: 'pagepool_log_used_bytes{instance="faulty"}'
        values: 80+0x30
      - series: 'pagepool_kills_total{instance="healthy"}'
        values: 0+0.2x30
      - series: 'pagepool_kills_total{instance="faulty"}'
        values: 0+0.3x30
      - series: 'pagepool_restarts_total{instance="healthy"}'
        values: 0+0.2x30
      - series: 'pagepool_restarts_total{instance="faulty"}'
        values: 0+0.3x30
      - series: 'pagepool_resizes_total{instance="healthy",outcome="committed"}'
        values: 0+1x30
      - series: 'pagepool_resizes_total{instance="faulty",outcome="committed"}'
        values: 0+0x30
      - series: 'pagepool_resizes_total{instance="healthy",outcome="refused"}'
        values: 0+0.05x30
      - series: 'pagepool_resizes_total{instance="faulty",outcome="refused"}'
        values: 0+0.2x30
      - series: 'pagepool_resize_elapsed_seconds{instance="healthy"}'
        values: 30+0x30
      - series: 'pagepool_resize_elapsed_seconds{instance="faulty"}'
        values: 0+60x30
      - series: 'pagepool_request_duration_seconds_count{instance="healthy",operation="read"}'
        values: 0+1000x30
      - series: 'pagepool_request_duration_seconds_count{instance="faulty",operation="read"}'
        values: 0+1000x30
      - series: 'pagepool_request_duration_seconds_bucket{instance="healthy",operation="read",le="0.131072"}'
        values: 0+995x30
      - series: 'pagepool_request_duration_seconds_bucket{instance="faulty",operation="read",le="0.131072"}'
        values: 0+980x30
      - series: 'pagepool_memory_pressure_percent{instance="healthy"}'
        values: 5+0x30
      - series: 'pagepool_memory_pressure_percent{instance="faulty"}'
        values: 15+0x30
      - series: 'pagepool_pool_bytes{instance="healthy"}'
        values: 1000+0x30
      - series: 'pagepool_pool_bytes{instance="faulty"}'
        values: 1000+0x30
      - series: 'pagepool_requested_pool_bytes{instance="healthy"}'
        values: 1000+0x30
      - series: 'pagepool_requested_pool_bytes{instance="faulty"}'
        values: 2000+0x30
      - series: 'pagepool_small_page_bytes{instance="healthy"}'
        values: 1000+0x30
      - series: 'pagepool_small_page_bytes{instance="faulty"}'
        values: 1000+0x30
      - series: 'pagepool_processes{instance="healthy"}'
        values: 12+0x30
      - series: 'pagepool_processes{instance="faulty"}'
        values: 300+0x30
      - series: 'pagepool_library_duration_seconds_count{instance="healthy",operation="write"}'
        values: 0+1000x30
      - series: 'pagepool_library_duration_seconds_count{instance="faulty",operation="write"}'
        values: 0+1000x30
      - series: 'pagepool_library_duration_seconds_bucket{instance="healthy",operation="write",le="0.131072"}'
        values: 0+995x30
      - series: 'pagepool_library_duration_seconds_bucket{instance="faulty",operation="write",le="0.131072"}'
        values: 0+980x30
      - series: 'pagepool_disk_duration_seconds_count{instance="healthy",operation="log_write"}'
        values: 0+1000x30
      - series: 'pagepool_disk_duration_seconds_count{instance="faulty",operation="log_write"}'
        values: 0+1000x30
      - series: 'pagepool_disk_duration_seconds_bucket{instance="healthy",operation="log_write",le="0.065536"}'
        values: 0+995x30
      - series: 'pagepool_disk_duration_seconds_bucket{instance="faulty",operation="log_write",le="0.065536"}'
        values: 0+980x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PagepoolDown",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolWritesStopped",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolSupervisorStalled",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolWritesStalled",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolReadsStalled",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolFileError",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolClientsRefused",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolDiskAlmostFull",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolSpaceUnreserved",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolAutoscalerDown",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolAutoscalerHostUnreachable",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolAutoscalerHostsFileInvalid",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolHostLostState",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolReadErrors",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolCrashLoop",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolCheckpointFailing",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolLogAlmostFull",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolFrequentKills",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolResizesFailing",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolResizeSlow",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolSlowRequests",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolBelowRequestedSize",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolMemoryPressure",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolSmallPages",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolSlowLibraryCalls",instance="faulty"}', value: 1}
          - {labels: '{alertname="PagepoolSlowDisk",instance="faulty"}', value: 1}
  - name: the alerts of the host witness
    interval: 1m
    input_series:
      - {series: 'pagepool_host_witness_failing{instance="healthy"}', values: 0+0x30}
      - {series: 'pagepool_host_witness_failing{instance="failing"}', values: 1+0x30}
      - {series: 'pagepool_host_witness_slow{instance="healthy"}', values: 0+0x30}
      - {series: 'pagepool_host_witness_slow{instance="idle"}', values: 1+0x30}
      - {series: 'pagepool_host_witness_slow{instance="slow"}', values: 1+0x30}
      - {series: 'pagepool_written_pages_total{instance="healthy"}', values: 0+5x30}
      - {series: 'pagepool_written_pages_total{instance="idle"}', values: 5+0x30}
      - {series: 'pagepool_written_pages_total{instance="slow"}', values: 0+5x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PagepoolHostWitnessFailing",instance="failing"}', value: 1}
          - {labels: '{alertname="PagepoolHostWitnessSlow",instance="slow"}', value: 1}
  - name: the alerts of groups
    interval: 1m
    input_series:
      - {series: 'pagepool_group_primary{group="healthy"}', values: 1+0x30}
      - {series: 'pagepool_group_in_sync_members{group="healthy"}', values: 3+0x30}
      - {series: 'pagepool_group_members{group="healthy"}', values: 3+0x30}
      - {series: 'pagepool_group_etcd_reachable{group="healthy"}', values: 1+0x30}
      - {series: 'pagepool_group_primary{group="degraded"}', values: 1+0x30}
      - {series: 'pagepool_group_in_sync_members{group="degraded"}', values: 2+0x30}
      - {series: 'pagepool_group_members{group="degraded"}', values: 3+0x30}
      - {series: 'pagepool_group_etcd_reachable{group="degraded"}', values: 1+0x30}
      - {series: 'pagepool_group_primary{group="stopped"}', values: 0+0x30}
      - {series: 'pagepool_group_in_sync_members{group="stopped"}', values: 2+0x30}
      - {series: 'pagepool_group_members{group="stopped"}', values: 3+0x30}
      - {series: 'pagepool_group_etcd_reachable{group="stopped"}', values: 0+0x30}
    promql_expr_test:
      - expr: sum by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PagepoolGroupUnavailable",group="stopped"}', value: 1}
          - {labels: '{alertname="PagepoolGroupDegraded",group="degraded"}', value: 1}
          - {labels: '{alertname="PagepoolEtcdUnreachable",group="stopped"}', value: 1}
