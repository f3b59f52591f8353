# docs/runbook.md has one entry per alert. The scrape jobs must be named pagepool and pagepool-autoscaler.
groups:
  - name: pagepool
    rules:
      - alert: PagepoolDown
        expr: up{job="pagepool"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The metrics endpoint does not answer.
      - alert: PagepoolWritesStopped
        expr: pagepool_writes_stopped == 1
        labels: {severity: critical}
        annotations:
          summary: Writes fail because the log cannot be written.
      - alert: PagepoolSupervisorStalled
        expr: pagepool_supervisor_delay_seconds > 5
        labels: {severity: critical}
        annotations:
          summary: The supervisor is stopped or blocked, so no client can connect.
      - alert: PagepoolWritesStalled
        expr: >-
          min_over_time(pagepool_pending_writes[2m]) > 0
          and changes(pagepool_written_pages_total[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Writes are waiting, and none has completed for 2 minutes.
      - alert: PagepoolReadsStalled
        expr: >-
          min_over_time(pagepool_pending_disk_reads[2m]) > 0
          and changes(pagepool_misses_total[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Disk reads are waiting, and none has completed for 2 minutes.
      - alert: PagepoolFileError
        expr: pagepool_file_error == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A file or socket of the instance is missing or was changed.
      - alert: PagepoolClientsRefused
        expr: increase(pagepool_refused_clients_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: New clients are refused, because a descriptor or connection limit is reached.
      - alert: PagepoolDiskAlmostFull
        expr: pagepool_disk_available_bytes / pagepool_disk_bytes < 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Less than 5% of the file system is free.
      - alert: PagepoolHostWitnessFailing
        expr: pagepool_host_witness_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The state directory cannot be written, so a rollback can go undetected.
      - alert: PagepoolHostWitnessSlow
        # Only writes update the first metric.
        expr: pagepool_host_witness_slow == 1 and rate(pagepool_written_pages_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Writes wait for the disk of the state directory.
      - alert: PagepoolSpaceUnreserved
        expr: pagepool_unreserved_bytes > ignoring (directory) pagepool_disk_available_bytes{directory="data"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Overwriting the data would need more space than is free.
      - alert: PagepoolAutoscalerDown
        expr: up{job="pagepool-autoscaler"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The autoscaler does not answer, so the pools keep their sizes.
      - alert: PagepoolAutoscalerHostUnreachable
        expr: pagepool_autoscaler_host_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The autoscaler gets no status from a host.
      - alert: PagepoolAutoscalerHostsFileInvalid
        expr: pagepool_autoscaler_hosts_file_error == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The autoscaler cannot use its hosts file, and keeps the previous list.
      - alert: PagepoolHostLostState
        expr: increase(pagepool_autoscaler_events_total{event="regression"}[30m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A host has started from an empty or old disk.
      - alert: PagepoolReadErrors
        expr: increase(pagepool_read_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Page reads fail with I/O or checksum errors.
      - alert: PagepoolCrashLoop
        expr: pagepool_crash_loop == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A server process keeps failing or cannot be started.
      - alert: PagepoolCheckpointFailing
        expr: increase(pagepool_failed_checkpoints_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Checkpoints fail, so the log will fill up.
      - alert: PagepoolLogAlmostFull
        expr: pagepool_log_used_bytes / pagepool_log_bytes > 0.75
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: More than 75% of the log is in use, so writes are slowed soon.
      - alert: PagepoolFrequentKills
        expr: increase(pagepool_kills_total[10m]) + increase(pagepool_restarts_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: More than 5 processes stalled or crashed in 10 minutes.
      - alert: PagepoolResizesFailing
        expr: sum without (outcome) (increase(pagepool_resizes_total{outcome!="committed"}[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: More than 3 resizes were refused or rolled back in 30 minutes.
      - alert: PagepoolResizeSlow
        expr: pagepool_resize_elapsed_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: A resize has been running for more than 10 minutes.
      - alert: PagepoolSlowRequests
        expr: >-
          1 - sum without (le) (rate(pagepool_request_duration_seconds_bucket{le="0.131072"}[5m]))
          / rate(pagepool_request_duration_seconds_count[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the page requests take longer than 131 ms.
      - alert: PagepoolBelowRequestedSize
        expr: pagepool_pool_bytes < pagepool_requested_pool_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The pool has shrunk under memory pressure, and has not grown back.
      - alert: PagepoolMemoryPressure
        expr: pagepool_memory_pressure_percent > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Tasks on the host wait for memory more than 10% of the time.
      - alert: PagepoolSmallPages
        expr: pagepool_small_page_bytes / 512 * pagepool_processes > 0.04 * pagepool_pool_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Without huge pages, page tables can exceed 4% of the pool.
      - alert: PagepoolSlowLibraryCalls
        expr: >-
          1 - sum without (le) (rate(pagepool_library_duration_seconds_bucket{le="0.131072"}[5m]))
          / rate(pagepool_library_duration_seconds_count[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the page requests of attached processes take longer than 131 ms.
      - alert: PagepoolSlowDisk
        expr: >-
          1 - sum without (le) (rate(pagepool_disk_duration_seconds_bucket{le="0.065536"}[5m]))
          / rate(pagepool_disk_duration_seconds_count[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the disk reads or log writes take longer than 66 ms.
      - alert: PagepoolGroupUnavailable
        expr: max by (group) (pagepool_group_primary) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No member of the group serves.
      - alert: PagepoolGroupDegraded
        expr: pagepool_group_in_sync_members < pagepool_group_members and pagepool_group_primary == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A member is not in sync, so another failure can stop the group.
      - alert: PagepoolEtcdUnreachable
        expr: pagepool_group_etcd_reachable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The member cannot use etcd, so it cannot take over.
