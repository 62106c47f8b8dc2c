rule_files: [alerts.yml]
evaluation_interval: 15s

# Each test lists everything that is firing, so an alert that fires wrongly fails it too.
tests:
  - name: a healthy host fires nothing, even with a disk that is meant to write through
    interval: 1m
    input_series:
      - { series: 'tandem_host_ready{host="h1"}', values: 1x30 }
      - { series: 'tandem_host_etcd_reachable{host="h1"}', values: 1x30 }
      - { series: 'tandem_host_flash_failing{host="h1"}', values: 0x30 }
      - { series: 'tandem_host_damaged_segments_total{host="h1"}', values: 0x30 }
      - { series: 'tandem_host_time_to_full_seconds{host="h1"}', values: 7200x30 }
      - { series: 'tandem_disk_underprotected_bytes{host="h1",disk="a"}', values: 0x30 }
      - { series: 'tandem_disk_state{host="h1",disk="a",state="write-through"}', values: 1x30 }
      - { series: 'tandem_disk_write_back_wanted{host="h1",disk="a"}', values: 0x30 }
      - { series: 'tandem_request_duration_seconds_bucket{host="h1",op="write",le="0.0002"}', values: 0+1000x30 }
      - { series: 'tandem_request_duration_seconds_bucket{host="h1",op="write",le="+Inf"}', values: 0+1001x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30m, exp_samples: [] }

  - name: a death warns at once, and pages only if repair does not finish
    interval: 1m
    input_series:
      - { series: 'tandem_host_ready{host="h1"}', values: 1x30 }
      - { series: 'tandem_peer_absent{host="h1",peer="h2"}', values: 1x30 }
      - { series: 'tandem_disk_underprotected_bytes{host="h1",disk="a"}', values: 1048576x15 0x15 }
    alert_rule_test:
      - alertname: TandemDataUnderprotected
        eval_time: 0s
        exp_alerts:
          - exp_labels: { host: h1, severity: warning }
            exp_annotations:
              summary: 1MiB owned by h1 has too few copies
              runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdataunderprotected
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TandemDataUnderprotected"}', value: 1 }
          - { labels: '{alertname="TandemHostDown"}', value: 1 }
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="TandemDataUnderprotected"}', value: 1 }
          - { labels: '{alertname="TandemRepairStalled"}', value: 1 }
          - { labels: '{alertname="TandemHostDown"}', value: 1 }
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TandemHostDown"}', value: 1 }

  - name: refused stamps warn until the array takes one
    interval: 1m
    input_series:
      - { series: 'tandem_host_ready{host="h1"}', values: 1x30 }
      - { series: 'tandem_disk_stamps_refused{host="h1",disk="a"}', values: 1x5 0x25 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TandemStampsRefused"}', value: 1 }
      - { expr: *firing, eval_time: 10m, exp_samples: [] }

  - name: a host that cannot be scraped warns, but not within a reboot
    interval: 1m
    input_series:
      - { series: 'tandem_host_ready{host="h1"}', values: 1x30 }
      - { series: 'up{job="tandem",instance="h2:7411"}', values: 0x30 }
      - { series: 'up{job="other",instance="h2:9100"}', values: 0x30 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="TandemHostNotScraped"}', value: 1 }

  - name: each kind of trouble fires its own alert
    interval: 1m
    input_series:
      - { series: 'tandem_host_ready{host="h1"}', values: 0x30 }
      - { series: 'tandem_host_etcd_reachable{host="h1"}', values: 0x30 }
      - { series: 'tandem_host_flash_failing{host="h1"}', values: 1x30 }
      - { series: 'tandem_drive_out{host="h2",drive="/dev/b",id="2"}', values: 1x30 }
      - { series: 'tandem_host_damaged_segments_total{host="h1"}', values: 0 1x30 }
      - { series: 'tandem_host_array_medium_errors_total{host="h1"}', values: 0 1x30 }
      - { series: 'tandem_host_time_to_full_seconds{host="h1"}', values: 600x30 }
      - { series: 'tandem_disk_state{host="h1",disk="a",state="waiting"}', values: 1x30 }
      - { series: 'tandem_disk_state{host="h1",disk="b",state="lost"}', values: 1x30 }
      - { series: 'tandem_disk_state{host="h1",disk="e",state="stopped"}', values: 1x30 }
      - { series: 'tandem_disk_state{host="h1",disk="c",state="throttled"}', values: 1x30 }
      - { series: 'tandem_disk_state{host="h1",disk="d",state="write-through"}', values: 1x30 }
      - { series: 'tandem_disk_write_back_wanted{host="h1",disk="d"}', values: 1x30 }
      - { series: 'tandem_host_refused_checkpoints_total{host="h1"}', values: 0 1x30 }
      - { series: 'tandem_disk_checkpoint_broken{host="h1",disk="d"}', values: 1x30 }
      - { series: 'tandem_request_duration_seconds_bucket{host="h1",op="write",le="0.001"}', values: 0+900x30 }
      - { series: 'tandem_request_duration_seconds_bucket{host="h1",op="write",le="0.005"}', values: 0+1000x30 }
      - { series: 'tandem_request_duration_seconds_bucket{host="h1",op="write",le="+Inf"}', values: 0+1000x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="TandemNoHostAnswers"}', value: 1 }
          - { labels: '{alertname="TandemEtcdUnreachable"}', value: 1 }
          - { labels: '{alertname="TandemHostWaitsForEtcd"}', value: 1 }
          - { labels: '{alertname="TandemDriveOut"}', value: 1 }
          - { labels: '{alertname="TandemFlashFailing"}', value: 1 }
          - { labels: '{alertname="TandemFlashDamaged"}', value: 1 }
          - { labels: '{alertname="TandemArrayErrors"}', value: 1 }
          - { labels: '{alertname="TandemFlashFillingUp"}', value: 1 }
          - { labels: '{alertname="TandemDiskWaiting"}', value: 1 }
          - { labels: '{alertname="TandemDataLost"}', value: 1 }
          - { labels: '{alertname="TandemDiskStopped"}', value: 1 }
          - { labels: '{alertname="TandemCheckpointBroken"}', value: 1 }
          - { labels: '{alertname="TandemCheckpointRefused"}', value: 1 }
          - { labels: '{alertname="TandemDiskThrottled"}', value: 1 }
          - { labels: '{alertname="TandemWritingThrough"}', value: 1 }
          - { labels: '{alertname="TandemWritesSlow"}', value: 1 }
