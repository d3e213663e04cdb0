# promtool test rules packaging/alerts_test.yml
# Each case lists every alert that fires, so it also shows which stay quiet.
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster, through an election, a quick repair, a restart and a rotation
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerlock", instance="n1"}', values: 1x5 0 1x20}
      - {series: 'ledgerlock_ready{machine="node-1"}', values: 1x6 0 1x20}
      - {series: 'ledgerlock_start_time_seconds{machine="node-1"}', values: 0x6 400x20}
      - {series: 'ledgerlock_shard_replicas{machine="node-1", shard="1"}', values: 3x27}
      - {series: 'ledgerlock_replica_leader{machine="node-2", shard="1"}', values: 0x6 1x20}
      - {series: 'ledgerlock_replica_leader{machine="node-1", shard="1"}', values: 1x5 0x21}
      - {series: 'ledgerlock_replica_joined{machine="node-1", shard="1"}', values: 1x5 0x3 1x17}
      - {series: 'ledgerlock_replica_key_overdue{machine="node-3", shard="1"}', values: 1x27} # a follower's
      - {series: 'ledgerlock_replica_halted{machine="node-1", shard="1"}', values: 0x27}
      - {series: 'ledgerlock_anchor_usable{machine="node-1", anchor="anchor-1"}', values: 1x5 0 1x20}
      - {series: 'ledgerlock_key_rotation_period_seconds{machine="node-1"}', values: 600x27}
      - {series: 'ledgerlock_key_rotation_time_seconds{machine="node-1"}', values: 0x9 600x9 1200x9}
      - {series: 'ledgerlock_key_generation{machine="node-1"}', values: 1x9 2x9 3x9}
      - {series: 'ledgerlock_key_retired_below{machine="node-1"}', values: 1x10 2x8 3x9}
      - {series: 'ledgerlock_certificate_expiry_time_seconds{machine="node-1"}', values: 3000000x27}
      - {series: 'ledgerlock_client_certificate_expiry_time_seconds{machine="node-1"}', values: 3000000x27}
      - {series: 'ledgerlock_missing_root_keys{machine="node-1"}', values: 0x27}
      - {series: 'ledgerlock_clock_skew_seconds{machine="node-1"}', values: 0x27}
      - {series: 'ledgerlock_keyring_revision{machine="node-1"}', values: 1+1x27}
      - {series: 'ledgerlock_keyring_installed_revision{machine="node-1"}', values: 0+1x27}
      - {series: 'ledgerlock_replica_mended_total{machine="node-1", shard="1"}', values: 0x27}
      - {series: 'ledgerlock_replica_damaged_versions{machine="node-1", shard="1"}', values: 0x27}
      - {series: 'ledgerlock_replica_retention_lag_seconds{machine="node-2", shard="1"}', values: 0x27}
      - {series: 'ledgerlock_replica_history_retention_seconds{machine="node-2", shard="1"}', values: 0x27}
      - {series: 'ledgerlock_disk_size_bytes{machine="node-1"}', values: 1000x27}
      - {series: 'ledgerlock_disk_free_bytes{machine="node-1"}', values: 900-5x27}
      - {series: 'ledgerlock_commit_duration_seconds_bucket{le="0.05"}', values: 0+995x27}
      - {series: 'ledgerlock_commit_duration_seconds_count', values: 0+1000x27}
      - {series: 'ledgerlock_failures_total{status="busy"}', values: 0x6 5000x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 27m}

  - name: shard 1 has only stale replicas, and every node of shard 2 is down
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerlock", instance="n4"}', values: 0x10}
      - {series: 'ledgerlock_replica_joined{machine="node-1", shard="1"}', values: 0x10}
      - {series: 'ledgerlock_replica_new{machine="node-1", shard="1"}', values: 0x10}
      - {series: 'ledgerlock_replica_leader{machine="node-1", shard="1"}', values: 0x10}
      - {series: 'ledgerlock_shard_replicas{machine="node-1", shard="2"}', values: 3x10}
    promql_expr_test:
      - expr: &firing group by (alertname, shard, machine, anchor) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockMachineDown"}'}
          - {value: 1, labels: '{alertname="LedgerlockReplicaStale", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockShardRefusing", shard="1"}'}
          - {value: 1, labels: '{alertname="LedgerlockShardRefusing", shard="2"}'}

  - name: the control group has stopped rotating, and a shard was rolled back
    interval: 1m
    input_series:
      - {series: 'ledgerlock_key_rotation_period_seconds{machine="node-1"}', values: 600x40}
      - {series: 'ledgerlock_key_rotation_time_seconds{machine="node-1"}', values: 0x40}
      - {series: 'ledgerlock_replica_leader{machine="node-1", shard="1"}', values: 1x40}
      - {series: 'ledgerlock_replica_key_overdue{machine="node-1", shard="1"}', values: 0x31 1x8}
      - {series: 'ledgerlock_replica_halted{machine="node-1", shard="2"}', values: 0x31 1x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockRotationLate"}'}
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockRotationLate"}'}
          - {value: 1, labels: '{alertname="LedgerlockKeyOverdue", shard="1"}'}
          - {value: 1, labels: '{alertname="LedgerlockShardHalted", shard="2"}'}

  - name: a shard holds up a rotation, and a node has lost its anchors
    interval: 1m
    input_series:
      - {series: 'ledgerlock_key_generation{machine="node-1"}', values: 2x10}
      - {series: 'ledgerlock_key_retired_below{machine="node-1"}', values: 1x10}
      - {series: 'ledgerlock_anchor_usable{machine="node-2", anchor="anchor-1"}', values: 0x10}
      - {series: 'ledgerlock_ready{machine="node-2"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockRotationLate"}'}
          - {value: 1, labels: '{alertname="LedgerlockAnchorLost", anchor="anchor-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockMachineNotReady", machine="node-2"}'}

  - name: a broken link, beside one to a machine that is down
    interval: 1m
    input_series:
      - {series: 'ledgerlock_info{machine="node-2"}', values: 1x10}
      - {series: 'ledgerlock_link_broken{machine="node-1", to="node-2"}', values: 1x10}
      - {series: 'ledgerlock_link_broken{machine="node-2", to="node-3"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockLinkBroken", machine="node-1"}'}

  - name: most anchors have rebooted together, one is behind a firewall, and one runs twice
    interval: 1m
    input_series:
      - {series: 'ledgerlock_anchors_cold{machine="node-1"}', values: 0x9 1x6}
      - {series: 'ledgerlock_anchor_peers_down{machine="anchor-1"}', values: 2x15}
      - {series: 'ledgerlock_anchor_peers_down{machine="anchor-2"}', values: 0x9 1x6}
      - {series: 'ledgerlock_anchor_outranked_total{machine="anchor-2"}', values: 0x5 1x10}
      - {series: 'ledgerlock_anchor_outranked_total{machine="anchor-3"}', values: 0+1x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockAnchorsCold"}'}
          - {value: 1, labels: '{alertname="LedgerlockAnchorCutOff", machine="anchor-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockAnchorDuplicated", machine="anchor-3"}'}

  - name: a slow node and a slow anchor, beside a hiccup and one slow link
    interval: 1m
    input_series:
      - {series: 'ledgerlock_slow{machine="node-1", cause="disk"}', values: 1x10}
      - {series: 'ledgerlock_slow{machine="node-1", cause="network"}', values: 0x10}
      - {series: 'ledgerlock_slow{machine="node-2", cause="disk"}', values: 0x3 1x6}
      - {series: 'ledgerlock_anchor_slow{machine="node-1", anchor="anchor-1", cause="disk"}', values: 1x10}
      - {series: 'ledgerlock_anchor_slow{machine="node-2", anchor="anchor-1", cause="disk"}', values: 1x10}
      - {series: 'ledgerlock_anchor_slow{machine="node-1", anchor="anchor-2", cause="network"}', values: 1x10}
      - {series: 'ledgerlock_anchor_slow{machine="node-2", anchor="anchor-2", cause="network"}', values: 0x10}
      - {series: 'ledgerlock_anchor_slow{machine="node-3", anchor="anchor-2", cause="network"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockNodeSlow", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockAnchorSlow", anchor="anchor-1"}'}

  - name: too much load
    interval: 1m
    input_series:
      - {series: 'ledgerlock_disk_size_bytes{machine="full"}', values: 1000x20}
      - {series: 'ledgerlock_disk_free_bytes{machine="full"}', values: 100x20}
      - {series: 'ledgerlock_disk_size_bytes{machine="filling"}', values: 1000x20}
      - {series: 'ledgerlock_disk_free_bytes{machine="filling"}', values: 450-1x20}
      - {series: 'ledgerlock_start_time_seconds{machine="full"}', values: 0+60x20}
      - {series: 'ledgerlock_info{machine="full", instance="n1"}', values: 1x20}
      - {series: 'process_open_fds{instance="n1"}', values: 400x20}
      - {series: 'process_max_fds{instance="n1"}', values: 1000x20}
      - {series: 'ledgerlock_commit_duration_seconds_bucket{le="0.05"}', values: 0+980x20}
      - {series: 'ledgerlock_commit_duration_seconds_count', values: 0+1000x20}
      - {series: 'ledgerlock_failures_total{status="busy"}', values: 0+600x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockDiskSpace", machine="full"}'}
          - {value: 1, labels: '{alertname="LedgerlockDiskSpace", machine="filling"}'}
          - {value: 1, labels: '{alertname="LedgerlockMachineRestarting", machine="full"}'}
          - {value: 1, labels: '{alertname="LedgerlockOpenFiles", machine="full"}'}
          - {value: 1, labels: '{alertname="LedgerlockSlowCommits"}'}
          - {value: 1, labels: '{alertname="LedgerlockOverloaded"}'}

  - name: an overload by datagram
    interval: 1m
    input_series:
      - {series: 'ledgerlock_failures_total{cluster_id="held", status="busy"}', values: 0x20}
      - {series: 'ledgerlock_hold_backs_total{cluster_id="held"}', values: 0+600x20}
      - {series: 'ledgerlock_hold_backs_total{cluster_id="dropped"}', values: 0x20}
      - {series: 'ledgerlock_datagrams_dropped_total{cluster_id="dropped", reason="expired"}', values: 0+600x20}
      - {series: 'ledgerlock_datagrams_dropped_total{cluster_id="scanned", reason="not_authentic"}', values: 0+600x20}
    promql_expr_test:
      - expr: count by (cluster_id) (ALERTS{alertname="LedgerlockOverloaded", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{cluster_id="held"}'}
          - {value: 1, labels: '{cluster_id="dropped"}'}

  - name: neglect
    interval: 1m
    input_series:
      - {series: 'ledgerlock_certificate_expiry_time_seconds{machine="node-1"}', values: 2000000x20}
      - {series: 'ledgerlock_client_certificate_expiry_time_seconds{machine="node-1"}', values: 2000000x20}
      - {series: 'ledgerlock_missing_root_keys{machine="node-1"}', values: 1x20}
      - {series: 'ledgerlock_clock_skew_seconds{machine="node-1"}', values: '-86400x20'}
      - {series: 'ledgerlock_keyring_revision{machine="node-1"}', values: 2x20}
      - {series: 'ledgerlock_keyring_installed_revision{machine="node-1"}', values: 1x20}
      - {series: 'ledgerlock_replica_mended_total{machine="node-1", shard="1"}', values: 3x20}
      - {series: 'ledgerlock_replica_damaged_versions{machine="node-1", shard="1"}', values: 1x20}
      - {series: 'ledgerlock_replica_leader{machine="node-1", shard="1"}', values: 1x20}
      - {series: 'ledgerlock_replica_retention_lag_seconds{machine="node-1", shard="1"}', values: 7200x20}
      - {series: 'ledgerlock_replica_history_retention_seconds{machine="node-1", shard="1"}', values: 3600x20}
      - {series: 'ledgerlock_map_values_bytes{machine="node-1"}', values: 90x20}
      - {series: 'ledgerlock_map_values_limit_bytes{machine="node-1"}', values: 100x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockMapFilling"}'}
          - {value: 1, labels: '{alertname="LedgerlockCertificateExpiring", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockClientCertificateExpiring"}'}
          - {value: 1, labels: '{alertname="LedgerlockRootKeyMissing", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockClockSkewed", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockKeyringLate"}'}
          - {value: 1, labels: '{alertname="LedgerlockDiskCorrupting", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockContentsDamaged", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockCollectionLagging"}'}

  - name: a small disk is down to its reserve
    interval: 1m
    input_series:
      - {series: 'ledgerlock_disk_size_bytes{machine="node-1"}', values: 400x10}
      - {series: 'ledgerlock_disk_free_bytes{machine="node-1"}', values: 90x10}
      - {series: 'ledgerlock_disk_reserve_bytes{machine="node-1"}', values: 100x10}
      - {series: 'ledgerlock_replica_no_room{machine="node-1", shard="1"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockDiskSpace", machine="node-1"}'}
          - {value: 1, labels: '{alertname="LedgerlockShardOutOfSpace", shard="1"}'}

  - name: inodes run out beside plenty of bytes
    interval: 1m
    input_series:
      - {series: 'ledgerlock_disk_inodes{machine="small"}', values: 16000x10}
      - {series: 'ledgerlock_disk_free_inodes{machine="small"}', values: 4500x10}
      - {series: 'ledgerlock_disk_inodes{machine="roomy"}', values: 1000000x10}
      - {series: 'ledgerlock_disk_free_inodes{machine="roomy"}', values: 200000x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockDiskInodes", machine="small"}'}

  - name: a long split
    interval: 1m
    input_series:
      - {series: 'ledgerlock_replica_new{machine="node-1", shard="5"}', values: 1x130}
      - {series: 'ledgerlock_replica_joined{machine="node-1", shard="5"}', values: 0x130}
      - {series: 'ledgerlock_replica_leader{machine="node-1", shard="5"}', values: 0x130}
    promql_expr_test:
      - {expr: *firing, eval_time: 1h}
      - expr: *firing
        eval_time: 125m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockMoveSlow", machine="node-1", shard="5"}'}

  - name: one archiver keeps up, one has lost its bucket, and one gets nothing signed
    interval: 1m
    input_series:
      - {series: 'ledgerlock_archive_lag_seconds{machine="sound"}', values: 1x8 40 1}
      - {series: 'ledgerlock_archive_whole_until_timestamp_seconds{machine="sound"}', values: 0+55x10}
      - {series: 'ledgerlock_archive_lag_seconds{machine="cut-off"}', values: 1x5 60+60x5}
      - {series: 'ledgerlock_archive_lag_seconds{machine="unsigned"}', values: 1x10}
      - {series: 'ledgerlock_archive_whole_until_timestamp_seconds{machine="unsigned"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockArchiveLagging", machine="cut-off"}'}
          - {value: 1, labels: '{alertname="LedgerlockArchiveLagging", machine="unsigned"}'}

  - name: a shard commits ten versions a second, while one replica restarts and the furthest goes away
    interval: 1m
    input_series:
      - {series: 'ledgerlock_shard_commits_total{cluster_id="c", shard="1", machine="node-1"}', values: 1000000+600x4 stale}
      - {series: 'ledgerlock_shard_commits_total{cluster_id="c", shard="1", machine="node-2"}', values: 1000000 stale _ 1001800+600x9}
      - {series: 'ledgerlock_shard_commits_total{cluster_id="c", shard="1", machine="node-3"}', values: 999000+600x12}
      # The only replica that is left of another shard is behind.
      - {series: 'ledgerlock_shard_commits_total{cluster_id="c", shard="2", machine="node-1"}', values: 1000000x4 stale}
      - {series: 'ledgerlock_shard_commits_total{cluster_id="c", shard="2", machine="node-3"}', values: 999000x12}
    promql_expr_test:
      - expr: min_over_time(ledgerlock:shard_commits:rate1m[9m])
        eval_time: 12m
        exp_samples: &steady
          - {value: 10, labels: '{cluster_id="c", shard="1"}'}
          - {value: 0, labels: '{cluster_id="c", shard="2"}'}
      - expr: max_over_time(ledgerlock:shard_commits:rate1m[12m])
        eval_time: 12m
        exp_samples: *steady
