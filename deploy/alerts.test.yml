# promtool test rules deploy/alerts.test.yml
#
# For each rule, "good" stays near its threshold throughout, and "bad" crosses it after five minutes.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 30s
    input_series:
      # 1,000 writes a second, with a backlog of 1.5 s or of 3 s.
      - { series: 'onetrip_executed_writes_total{instance="good", shard="0"}', values: 0+30000x50 }
      - { series: 'onetrip_executed_writes_total{instance="bad", shard="1"}', values: 0+30000x50 }
      - { series: 'onetrip_unordered_writes{instance="good", shard="0"}', values: 200x4 1500x45 }
      - { series: 'onetrip_unordered_writes{instance="bad", shard="1"}', values: 200x10 3000x40 }

      # The limit is each shard's.
      - { series: 'onetrip_witness_limit_bytes{instance="good"}', values: 1000x50 }
      - { series: 'onetrip_witness_limit_bytes{instance="bad"}', values: 1000x50 }
      - { series: 'onetrip_witness_bytes{instance="good", shard="0"}', values: 700x50 }
      - { series: 'onetrip_witness_bytes{instance="good", shard="1"}', values: 700x50 }
      - { series: 'onetrip_witness_bytes{instance="bad", shard="1"}', values: 10x10 900x40 }

      - { series: 'onetrip_hot_writes_total{instance="good", shard="0"}', values: 0+270000x50 }
      - { series: 'onetrip_hot_writes_total{instance="bad", shard="1"}', values: 0x10 0+330000x40 }

      # Only a shard's leader reports 1.
      - { series: 'onetrip_shard_serving{instance="good", shard="0"}', values: 1x50 }
      - { series: 'onetrip_shard_serving{instance="bad", shard="0"}', values: 0x50 }
      - { series: 'onetrip_shard_serving{instance="good", shard="1"}', values: 0x50 }
      - { series: 'onetrip_shard_serving{instance="bad", shard="1"}', values: 1x10 0x40 }

      - { series: 'onetrip_recovered_writes_total{instance="good", shard="0"}', values: 0x3 8000x47 }
      - { series: 'onetrip_recovered_writes_total{instance="bad", shard="1"}', values: 0x44 12000x6 }

      # A restart is no outage.
      - { series: 'up{job="onetrip", instance="good"}', values: 1x8 0 1x38 0 1 }
      - { series: 'up{job="onetrip", instance="bad"}', values: 1x10 0x40 }
      - { series: 'onetrip_node_stalled{instance="good"}', values: 0x50 }
      - { series: 'onetrip_node_slow{instance="good"}', values: 0x20 1 0x28 }
      - { series: 'onetrip_node_stalled{instance="bad"}', values: 0x20 1x29 }
      - { series: 'onetrip_node_slow{instance="bad"}', values: 0x50 }
      - { series: 'onetrip_clock_error_seconds{instance="good"}', values: 0x20 2 0x28 }
      - { series: 'onetrip_date_unknown{instance="good"}', values: 1 0x49 }
      - { series: 'onetrip_clock_error_seconds{instance="bad"}', values: 0x10 -3600x39 }
      - { series: 'onetrip_date_unknown{instance="bad"}', values: 0x50 }
      - { series: 'onetrip_peer_up{instance="bad", peer="good"}', values: 1x8 0 1x38 0 1 }
      - { series: 'onetrip_peer_up{instance="good", peer="bad"}', values: 1x10 0x40 }
      - { series: 'onetrip_peer_up{instance="bad", peer="bad"}', values: 1x50 }

      # 10,000 packets a second, of which 0.002% or 0.01% are lost.
      - { series: 'onetrip_peer_sent_packets_total{instance="good", peer="bad"}', values: 0+300000x50 }
      - { series: 'onetrip_peer_sent_packets_total{instance="bad", peer="good"}', values: 0+300000x50 }
      - { series: 'onetrip_peer_resent_packets_total{instance="good", peer="bad"}', values: 0+6x50 }
      - { series: 'onetrip_peer_resent_packets_total{instance="bad", peer="good"}', values: 0x10 0+30x40 }

      - { series: 'onetrip_request_failures_total{instance="good", error="tryagain"}', values: 0+20x50 }
      - { series: 'onetrip_request_failures_total{instance="bad", error="tryagain"}', values: 0x10 0+20x40 }
      - { series: 'onetrip_request_failures_total{instance="bad", error="unknown"}', values: 0x10 0+20x40 }

      # One write in twenty is slow, or one in five.
      - { series: 'onetrip_floor_seconds{instance="good"}', values: 0.09x50 }
      - { series: 'onetrip_floor_seconds{instance="bad"}', values: 0.09x50 }
      - { series: 'onetrip_request_seconds_bucket{instance="good", kind="write", le="0.1"}', values: 0+95x50 }
      - { series: 'onetrip_request_seconds_bucket{instance="good", kind="write", le="0.2"}', values: 0+100x50 }
      - { series: 'onetrip_request_seconds_bucket{instance="good", kind="write", le="+Inf"}', values: 0+100x50 }
      - { series: 'onetrip_request_seconds_bucket{instance="bad", kind="write", le="0.1"}', values: 0+100x10 1080+80x39 }
      - { series: 'onetrip_request_seconds_bucket{instance="bad", kind="write", le="0.2"}', values: 0+100x50 }
      - { series: 'onetrip_request_seconds_bucket{instance="bad", kind="write", le="+Inf"}', values: 0+100x50 }

      # A rolling restart hands a shard over a few times.
      - { series: 'onetrip_elections_total{instance="good", shard="0"}', values: 0+1x4 4x46 }
      - { series: 'onetrip_elections_total{instance="bad", shard="1"}', values: 0x10 0+1x40 }

      - { series: 'onetrip_late_snapshots_total{instance="good", shard="0"}', values: 0x50 }
      - { series: 'onetrip_late_snapshots_total{instance="bad", shard="1"}', values: 0x10 1x40 }

      - { series: 'onetrip_disk_size_bytes{instance="bad"}', values: 100x50 }
      - { series: 'onetrip_disk_least_free_bytes{instance="bad"}', values: 5x50 }
      - { series: 'onetrip_disk_free_bytes{instance="bad"}', values: 16x10 14x40 }
      - { series: 'onetrip_full_shards{instance="bad"}', values: 0x10 2x40 }

      # The test begins in 1970. Each of these crosses its limit after ten minutes.
      - { series: 'onetrip_backup_timestamp_seconds{instance="good"}', values: -93000+0x50 }
      - { series: 'onetrip_certificate_end_timestamp_seconds{instance="bad"}', values: 2592600x50 }

      # One fsync in two hundred is slow, or one in twenty.
      - { series: 'onetrip_fsync_seconds_bucket{instance="good", le="0.025"}', values: 0+995x50 }
      - { series: 'onetrip_fsync_seconds_bucket{instance="good", le="0.05"}', values: 0+1000x50 }
      - { series: 'onetrip_fsync_seconds_bucket{instance="good", le="+Inf"}', values: 0+1000x50 }
      - { series: 'onetrip_fsync_seconds_bucket{instance="bad", le="0.025"}', values: 0+1000x10 10950+950x39 }
      - { series: 'onetrip_fsync_seconds_bucket{instance="bad", le="0.05"}', values: 0+1000x50 }
      - { series: 'onetrip_fsync_seconds_bucket{instance="bad", le="+Inf"}', values: 0+1000x50 }

    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[5m])
        eval_time: 5m
        exp_samples: []
      - expr: group by (alertname, instance, shard, peer) (count_over_time(ALERTS{alertstate="firing"}[25m]))
        eval_time: 25m
        exp_samples:
          - { value: 1, labels: '{alertname="OnetripLogLagging", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripWitnessNearlyFull", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripHotKey", shard="1"}' }
          - { value: 1, labels: '{alertname="OnetripShardNotServing", shard="1"}' }
          - { value: 1, labels: '{alertname="OnetripLeaderDiedWithBacklog"}' }
          - { value: 1, labels: '{alertname="OnetripNodeDown", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripNodeCutOff", peer="bad"}' }
          - { value: 1, labels: '{alertname="OnetripNodeUnwell", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripLinkLossy", instance="bad", peer="good"}' }
          - { value: 1, labels: '{alertname="OnetripClockWrong", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripRequestsFailing", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripWritesFarFromFloor", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripFrequentElections", shard="1"}' }
          - { value: 1, labels: '{alertname="OnetripSnapshotTooLate", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripSlowDisk", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripDiskFilling", instance="bad"}' }
          - { value: 1, labels: '{alertname="OnetripDisksFull"}' }
          - { value: 1, labels: '{alertname="OnetripBackupOld"}' }
          - { value: 1, labels: '{alertname="OnetripCertificateEnding", instance="bad"}' }

    alert_rule_test:
      - alertname: OnetripSlowDisk
        eval_time: 25m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: "fsync on bad takes 45ms, and every write that it witnesses waits for it" }
