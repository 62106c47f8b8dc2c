# Each alert has a section in docs/runbook.md. Check changes with:
#   promtool test rules alerts.test.yml
groups:
  - name: tandem
    rules:
      - alert: TandemDataUnderprotected
        expr: sum by (host) (tandem_disk_underprotected_bytes) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize1024 }}B owned by {{ $labels.host }} has too few copies"

      - alert: TandemRepairStalled
        expr: sum by (host) (tandem_disk_underprotected_bytes) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Data owned by {{ $labels.host }} has had too few copies for ten minutes"

      - alert: TandemDiskWaiting
        expr: max by (disk) (tandem_disk_state{state=~"waiting|recovering"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Disk {{ $labels.disk }} is not serving: its takeover has not finished"

      - alert: TandemDataLost
        expr: max by (disk) (tandem_disk_state{state="lost"})
        labels: { severity: critical }
        annotations:
          summary: "Disk {{ $labels.disk }} has lost acknowledged writes"

      - alert: TandemDiskStopped
        expr: max by (disk) (tandem_disk_state{state="stopped"})
        labels: { severity: critical }
        annotations:
          summary: "Disk {{ $labels.disk }} is stopped, because etcd or its volume has gone back in time"

      - alert: TandemHostDown
        expr: max by (peer) (tandem_peer_absent)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} is in service but has not been heard from"

      - alert: TandemNoHostAnswers
        expr: absent(tandem_host_ready == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No ready host can be scraped, so no other alert can fire"

      - alert: TandemEtcdUnreachable
        expr: tandem_host_etcd_reachable == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.host }} cannot reach etcd, or etcd is out of space"

      - alert: TandemFlashFillingUp
        expr: tandem_host_time_to_full_seconds < 1800
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.host }} will slow its writers in {{ $value | humanizeDuration }}"

      - alert: TandemDiskThrottled
        expr: max by (disk) (tandem_disk_state{state="throttled"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Disk {{ $labels.disk }} is being slowed for want of space"

      - alert: TandemWritingThrough
        expr: max by (disk) (tandem_disk_state{state="write-through"})
          and on (disk) tandem_disk_write_back_wanted == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Disk {{ $labels.disk }} has no mirror, and writes at the array's speed"

      - alert: TandemFlashFailing
        expr: tandem_host_flash_failing == 1
        labels: { severity: critical }
        annotations:
          summary: "The flash of {{ $labels.host }} fails or hangs, and no longer counts as a copy"

      - alert: TandemFlashDamaged
        expr: increase(tandem_host_damaged_segments_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.host }} found a damaged segment"

      - alert: TandemArrayErrors
        expr: >-
          increase(tandem_host_array_medium_errors_total[1h]) > 0
          or increase(tandem_host_array_rejections_total[1h]) > 0
          or increase(tandem_host_array_timeouts_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The array has failed or lost commands from {{ $labels.host }}"

      - alert: TandemWritesSlow
        expr: histogram_quantile(0.99, rate(tandem_request_duration_seconds_bucket{op="write"}[5m])) > 0.001
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "Write p99 on {{ $labels.host }} is {{ $value | humanizeDuration }}"
