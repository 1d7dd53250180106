# Prometheus rules. Scrape /metrics of every node every 5 s, as job "onetrip".
# docs/monitoring.md says what to do about each alert.
groups:
  - name: onetrip-failures-of-scale
    interval: 5s
    rules:
      - alert: OnetripLogLagging
        # A healthy log is one round trip behind, about 0.2 s. This is a backlog of over two seconds of writes.
        expr: >
          sum by (instance) (onetrip_unordered_writes)
            > 100 + 2 * sum by (instance) (rate(onetrip_executed_writes_total[1m]))
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has logged {{ $value | humanize }} writes that are not yet committed"

      - alert: OnetripWitnessNearlyFull
        expr: max by (instance) (onetrip_witness_bytes) > 0.8 * max by (instance) (onetrip_witness_limit_bytes)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "A witness on {{ $labels.instance }} is about to refuse writes"

      - alert: OnetripHotKey
        expr: sum by (shard) (rate(onetrip_hot_writes_total[1m])) > 10000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Hot keys in shard {{ $labels.shard }} take {{ $value | humanize }} writes a second; `onetrip status` names one"

      - alert: OnetripShardNotServing
        expr: max by (shard) (onetrip_shard_serving) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, its leader is still recovering, or a restore has closed it"

      - alert: OnetripLeaderDiedWithBacklog
        expr: sum(increase(onetrip_recovered_writes_total[5m])) > 10000
        labels: { severity: warning }
        annotations:
          summary: "New leaders replayed {{ $value | humanize }} writes from witnesses"

  - name: onetrip-health
    rules:
      - alert: OnetripNodeDown
        expr: up{job="onetrip"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down"

      - alert: OnetripNodeCutOff
        expr: min by (peer) (onetrip_peer_up) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Some nodes get no heartbeats from {{ $labels.peer }}"

      - alert: OnetripNodeUnwell
        expr: onetrip_node_stalled + onetrip_node_slow > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is stalled or slow, and others do some of its work"

      - alert: OnetripLinkLossy
        # A single outage resends much at once, and has left the window before the alert would fire.
        expr: >
          increase(onetrip_peer_resent_packets_total[2m])
            / (increase(onetrip_peer_sent_packets_total[2m]) + 100000) > 0.00003
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.peer }} loses packets; `onetrip status` says how many"

      - alert: OnetripClockWrong
        expr: abs(onetrip_clock_error_seconds) + onetrip_date_unknown > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the majority's, or cannot be compared with it"

      - alert: OnetripConfigDisagrees
        expr: onetrip_config_disagrees > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The config of {{ $labels.instance }} has users or settings that are not in force; `onetrip status` says which"

      - alert: OnetripRequestsFailing
        expr: sum by (instance) (rate(onetrip_request_failures_total[1m])) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} answers TRYAGAIN or UNKNOWN {{ $value | humanize }} times a second"

      - alert: OnetripWritesFarFromFloor
        expr: >
          histogram_quantile(0.9, sum by (instance, le) (rate(onetrip_request_seconds_bucket{kind="write"}[5m])))
            > 0.03 + max by (instance) (onetrip_floor_seconds)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One write in ten at {{ $labels.instance }} is more than 30 ms above the floor"

      - alert: OnetripFrequentElections
        expr: sum by (shard) (increase(onetrip_elections_total[10m])) > 6
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader"

      - alert: OnetripSnapshotTooLate
        expr: sum by (instance) (increase(onetrip_late_snapshots_total[15m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not keep the log that a rebuilt node needs, and must send it a snapshot again"

      - alert: OnetripSlowDisk
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(onetrip_fsync_seconds_bucket[5m]))) > 0.025
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "fsync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}, and every write that it witnesses waits for it"

      - alert: OnetripDiskFilling
        expr: >
          onetrip_disk_free_bytes - onetrip_disk_least_free_bytes < 0.1 * onetrip_disk_size_bytes
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is filling up"

      - alert: OnetripDisksFull
        expr: max(onetrip_full_shards) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards take only reads and deletions, since their disks are nearly full"

      - alert: OnetripBackupOld
        expr: time() - max(onetrip_backup_timestamp_seconds) > 26 * 3600
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "No backup has been taken for over a day"

      - alert: OnetripCertificateEnding
        expr: onetrip_certificate_end_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}"
