# Each alert links to its section of the runbook, where the package puts that. If you serve the
# runbook on the web, replace the start of those links. Check changes with:
#   promtool test rules alerts.test.yml
groups:
  - name: tandem
    rules:
      - alert: TandemDataUnderprotected
        expr: sum by (host) (tandem_disk_underprotected_bytes) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize1024 }}B owned by {{ $labels.host }} has too few copies"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdataunderprotected

      - alert: TandemRepairStalled
        expr: sum by (host) (tandem_disk_underprotected_bytes) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Data owned by {{ $labels.host }} has had too few copies for ten minutes"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemrepairstalled

      - alert: TandemStampsRefused
        expr: tandem_disk_stamps_refused > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The array refuses the stamps of disk {{ $labels.disk }}, so a roll-back could go unnoticed"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemstampsrefused

      - alert: TandemDiskWaiting
        expr: max by (disk) (tandem_disk_state{state=~"waiting|recovering"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Disk {{ $labels.disk }} is not serving: its takeover has not finished"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdiskwaiting

      - alert: TandemDataLost
        expr: max by (disk) (tandem_disk_state{state="lost"})
        labels: { severity: critical }
        annotations:
          summary: "Disk {{ $labels.disk }} has lost acknowledged writes"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdatalost

      - alert: TandemDiskStopped
        expr: max by (disk) (tandem_disk_state{state="stopped"})
        labels: { severity: critical }
        annotations:
          summary: "Disk {{ $labels.disk }} is stopped, because etcd or its volume has gone back in time"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdiskstopped

      - alert: TandemHostDown
        expr: max by (peer) (tandem_peer_absent)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} is in service but has not been heard from"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemhostdown

      - alert: TandemHostNotScraped
        expr: up{job="tandem"} == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped, so none of its own alerts can fire"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemhostnotscraped

      - alert: TandemNoHostAnswers
        expr: absent(tandem_host_ready == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No ready host can be scraped, so no other alert can fire"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemnohostanswers

      - alert: TandemEtcdUnreachable
        expr: tandem_host_etcd_reachable == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.host }} cannot reach etcd, or etcd is out of space"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemetcdunreachable

      - alert: TandemEtcdHalted
        expr: max(tandem_host_etcd_halted) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "etcd has lost data, and takes no changes until it is recovered"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemetcdhalted

      - alert: TandemHostWaitsForEtcd
        expr: tandem_host_ready == 0 and tandem_host_etcd_reachable == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.host }} has started without etcd, and its guests wait"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemhostwaitsforetcd

      - alert: TandemFlashFillingUp
        expr: tandem_host_time_to_full_seconds < 1800
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.host }} will slow its writers in {{ $value | humanizeDuration }}"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemflashfillingup

      - alert: TandemDiskThrottled
        expr: max by (disk) (tandem_disk_state{state="throttled"} or tandem_disk_slow{cause="full-cache"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Disk {{ $labels.disk }} is being slowed for want of space"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdiskthrottled

      - alert: TandemWritingThrough
        expr: max by (disk) (tandem_disk_state{state="write-through"})
          and on (disk) tandem_disk_write_back_wanted == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Disk {{ $labels.disk }} has no mirror, and writes at the array's speed"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemwritingthrough

      - alert: TandemCheckpointBroken
        expr: max by (disk) (tandem_disk_checkpoint_broken)
        labels: { severity: warning }
        annotations:
          summary: "The checkpoint of disk {{ $labels.disk }} has broken, so its backup is of no use"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemcheckpointbroken

      - alert: TandemCheckpointRefused
        expr: increase(tandem_host_refused_checkpoints_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.host }} has refused a checkpoint, so a backup may have been missed"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemcheckpointrefused

      - alert: TandemDriveOut
        expr: tandem_drive_out == 1 unless ignoring(drive, id) tandem_host_flash_failing == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The drive {{ $labels.drive }} of {{ $labels.host }} is out of use"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdriveout

      - alert: TandemFlashFailing
        expr: tandem_host_flash_failing == 1
        labels: { severity: critical }
        annotations:
          summary: "The flash of {{ $labels.host }} fails or hangs, and no longer counts as a copy"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemflashfailing

      - alert: TandemFlashDamaged
        expr: increase(tandem_host_damaged_segments_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.host }} found a damaged segment"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemflashdamaged

      - alert: TandemArrayErrors
        expr: >-
          increase(tandem_host_array_medium_errors_total[1h]) > 0
          or increase(tandem_host_array_rejections_total[1h]) > 0
          or increase(tandem_host_array_timeouts_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The array has failed or lost commands from {{ $labels.host }}"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemarrayerrors

      - alert: TandemArrayUnreachable
        expr: count by (host) (tandem_disk_slow{cause="array-unreachable"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.host }} cannot reach the volumes of {{ $value }} disks"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemarrayunreachable

      - alert: TandemArraySlow
        expr: count by (host) (max_over_time(tandem_disk_slow{cause="array"}[1m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The array is slow for {{ $value }} disks of {{ $labels.host }}"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemarrayslow

      - alert: TandemDiskSlow
        expr: count by (cause, at) (max_over_time(tandem_disk_slow{cause=~"own-flash|mirror-flash|link"}[1m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} disks are slowed by {{ $labels.cause }} at {{ $labels.at }}"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemdiskslow

      - alert: TandemCertificateEnding
        expr: tandem_host_certificate_end_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.host }} ends in {{ $value | humanizeDuration }}"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemcertificateending

      - alert: TandemEtcdCertificateEnding
        expr: min(tandem_host_etcd_certificate_end_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of a member of etcd ends in {{ $value | humanizeDuration }}"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemetcdcertificateending

      - alert: TandemWritesSlow
        expr: histogram_quantile(0.99, rate(tandem_request_duration_seconds_bucket{op="write"}[5m])) > 0.001
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "Write p99 on {{ $labels.host }} is {{ $value | humanizeDuration }}"
          runbook_url: file:///usr/share/doc/tandem/runbook.md#tandemwritesslow
