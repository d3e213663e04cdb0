# Prometheus rules. docs/operations.md has a section for each alert, under the same name.
# They need one thing of the scrape configuration: that the job is named ledgerlock.
groups:
  - name: ledgerlock-commits
    rules:
      # Every replica counts all of its shard's commits. The window keeps the maximum from falling when the furthest replica goes away.
      - record: ledgerlock:shard_commits:max
        expr: max by (cluster_id, shard) (max_over_time(ledgerlock_shard_commits_total[5m]))
      # If it falls all the same, rate() would take the shard's whole history for new commits.
      - record: ledgerlock:shard_commits:rate1m
        expr: clamp_min(delta(ledgerlock:shard_commits:max[1m]), 0) / 60

  - name: ledgerlock
    rules:
      # Callers are waiting now.
      - alert: LedgerlockShardRefusing
        expr: |
          group by (cluster_id, shard) (ledgerlock_shard_replicas or ledgerlock_replica_new == 0)
          unless on (cluster_id, shard) ledgerlock_replica_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has no leader, and refuses service.
      - alert: LedgerlockAnchorsCold
        expr: count by (cluster_id) (ledgerlock_anchors_cold == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes wait, because their anchors have lost their memory. Run ledgerlock resume."
      - alert: LedgerlockShardOutOfSpace
        expr: group by (cluster_id, shard) (ledgerlock_replica_no_room == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} refuses new commits, because its nodes are short of disk space.
      - alert: LedgerlockShardHalted
        expr: max by (cluster_id, shard) (ledgerlock_replica_halted) == 1
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has halted, because a client's proof shows that it was rolled back.
      - alert: LedgerlockKeyOverdue
        expr: max by (cluster_id, shard) (ledgerlock_replica_key_overdue and ledgerlock_replica_leader == 1) == 1
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} refuses commits, because its key is long overdue.

      # The next fault could stop service.
      - alert: LedgerlockMachineDown
        expr: up{job="ledgerlock"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: LedgerlockMachineNotReady
        expr: ledgerlock_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} runs, but can't serve."
      - alert: LedgerlockMachineRestarting
        expr: changes(ledgerlock_start_time_seconds[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} keeps restarting."
      - alert: LedgerlockReplicaStale
        expr: count by (cluster_id, machine) (ledgerlock_replica_joined == 0 unless ledgerlock_replica_new == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} has replicas that are out of their groups: {{ $value }}."
      - alert: LedgerlockMoveSlow
        expr: ledgerlock_replica_new == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: A move or a split has been making a replica of shard {{ $labels.shard }} on {{ $labels.machine }} for two hours.
      - alert: LedgerlockAnchorLost
        expr: count by (cluster_id, anchor) (ledgerlock_anchor_usable == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.anchor }} does not store the promises of {{ $value }} of its nodes."
      - alert: LedgerlockLinkBroken
        expr: ledgerlock_link_broken == 1 and on (cluster_id, to) label_replace(ledgerlock_info, "to", "$1", "machine", "(.*)")
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} cannot reach {{ $labels.to }}, although that runs."
      - alert: LedgerlockAnchorCutOff
        expr: ledgerlock_anchor_peers_down > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} gets no answer in time from {{ $value }} of its peers, and may not be able to fill itself after a reboot."
      - alert: LedgerlockAnchorDuplicated
        expr: increase(ledgerlock_anchor_outranked_total[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: Another copy of {{ $labels.machine }} keeps taking its place.
      - alert: LedgerlockRotationLate
        expr: |
          time() - max by (cluster_id) (ledgerlock_key_rotation_time_seconds) > max by (cluster_id) (ledgerlock_key_rotation_period_seconds) + 60
          or max by (cluster_id) (ledgerlock_key_retired_below) < max by (cluster_id) (ledgerlock_key_generation offset 1m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A rotation has not begun on time, or some shard has not finished it.
      - alert: LedgerlockDiskSpace
        expr: |
          ledgerlock_disk_free_bytes / ledgerlock_disk_size_bytes < 0.15
          or ledgerlock_disk_free_bytes / ledgerlock_disk_size_bytes and ledgerlock_disk_free_bytes < 1.5 * ledgerlock_disk_reserve_bytes
          or ledgerlock_disk_free_bytes / ledgerlock_disk_size_bytes < 0.5 and predict_linear(ledgerlock_disk_free_bytes[3h], 86400) < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} has {{ $value | humanizePercentage }} of its disk left, and is running out."
      - alert: LedgerlockDiskInodes
        # A node refuses commits below a quarter of its inodes, or below 4,096 if that is fewer.
        expr: |
          ledgerlock_disk_free_inodes / ledgerlock_disk_inodes < 0.1
          or ledgerlock_disk_free_inodes / ledgerlock_disk_inodes < 0.4 and ledgerlock_disk_free_inodes < 8192
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} has {{ $value | humanizePercentage }} of its inodes left, and is running out."
      - alert: LedgerlockCertificateExpiring
        expr: ledgerlock_certificate_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.machine }} expires in {{ $value | humanizeDuration }}.
      - alert: LedgerlockClientCertificateExpiring
        expr: min by (cluster_id) (ledgerlock_client_certificate_expiry_time_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of a connected client or admin expires in {{ $value | humanizeDuration }}.
      - alert: LedgerlockRootKeyMissing
        expr: ledgerlock_missing_root_keys > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.machine }} runs on a root key that has left its folder. Do not restart it."
      - alert: LedgerlockClockSkewed
        expr: ledgerlock_clock_skew_seconds != 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.machine }} is off the cluster's time by {{ $value | humanizeDuration }}."
      - alert: LedgerlockKeyringLate
        expr: max by (cluster_id) (ledgerlock_keyring_installed_revision) < max by (cluster_id) (ledgerlock_keyring_revision offset 1m)
        for: 4m
        labels: {severity: warning}
        annotations:
          summary: A revocation, or a change of the root key, has not reached some shard.
      - alert: LedgerlockMapFilling
        expr: max by (cluster_id) (ledgerlock_map_values_bytes / ledgerlock_map_values_limit_bytes) > 0.8
        labels: {severity: warning}
        annotations:
          summary: "The map is {{ $value | humanizePercentage }} full."
      - alert: LedgerlockDiskCorrupting
        expr: sum by (cluster_id, machine) (ledgerlock_replica_mended_total) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.machine }} has damaged contents, which its peers have mended. Versions: {{ $value }}."
      - alert: LedgerlockContentsDamaged
        expr: sum by (cluster_id, machine) (ledgerlock_replica_damaged_versions) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} has damaged contents that no peer could supply. Versions: {{ $value }}."
      - alert: LedgerlockCollectionLagging
        expr: count by (cluster_id) (ledgerlock_replica_retention_lag_seconds > ledgerlock_replica_history_retention_seconds and ledgerlock_replica_leader == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some shards keep over twice the history that the retention asks for: {{ $value }}."
      - alert: LedgerlockOpenFiles
        # A node keeps up to 1,024 for itself, and turns clients away at 7/8 of the rest.
        expr: |
          ledgerlock_info * on (job, instance) group_left ()
          (process_open_fds / (process_max_fds - clamp_max(process_max_fds / 2, 1024))) > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} uses {{ $value | humanizePercentage }} of the open files that it has for connections, and will soon turn clients away."

      # A disaster would take more than it should.
      - alert: LedgerlockArchiveLagging
        expr: |
          ledgerlock_archive_lag_seconds > 30
          or time() - (ledgerlock_archive_whole_until_timestamp_seconds > 0) > 300
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.machine }} is {{ $value | humanizeDuration }} behind."

      # Service is slow.
      - alert: LedgerlockSlowCommits
        expr: |
          sum by (cluster_id) (rate(ledgerlock_commit_duration_seconds_bucket{le="0.05"}[5m]))
          / sum by (cluster_id) (rate(ledgerlock_commit_duration_seconds_count[5m])) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of commits are answered within 50 ms.
      - alert: LedgerlockNodeSlow
        expr: ledgerlock_slow == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} is much slower than its peers, which lead in its place. Cause: {{ $labels.cause }}."
      - alert: LedgerlockAnchorSlow
        expr: avg by (cluster_id, anchor, cause) (ledgerlock_anchor_slow) >= 0.5
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.anchor }} is much slower than the others of its set. Cause: {{ $labels.cause }}."
      - alert: LedgerlockOverloaded
        # Clients are seldom refused, on either transport. They are told to hold back, or their calls are dropped.
        expr: >-
          sum by (cluster_id) (
            rate(ledgerlock_failures_total{status="busy"}[2m])
            or rate(ledgerlock_hold_backs_total[2m])
            or rate(ledgerlock_datagrams_dropped_total{reason=~"no_room|expired|socket_full"}[2m])
          ) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Nodes tell {{ $value | humanize }} requests a second to come back later.
