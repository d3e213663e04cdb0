# Prometheus rules for what "ledgerlock fleet metrics" serves. docs/monitoring.md has a row for each.
# LedgerlockMachineDown, in alerts.yml, also covers that command's process.
groups:
  - name: ledgerlock-fleet
    rules:
      - alert: LedgerlockAppliancesFailed
        expr: ledgerlock_fleet_appliances{state="failed"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} appliances have failed to apply their configuration."
          # These name the labels that over half of those appliances have, and the rollouts that made their versions.
          shared: &shared >-
            {{ range printf "{__name__=~'ledgerlock_fleet_label_.+', instance=%q, state=%q} > %f / 2" $labels.instance $labels.state $value | query | sortByLabel "key" -}}
            {{ .Labels.key }}={{ .Labels.value }} ({{ .Value }} of its
            {{ printf "sum(ledgerlock_fleet_label_appliances{instance=%q, key=%q, value=%q}) or vector(0)" .Labels.instance .Labels.key .Labels.value | query | first | value }}). {{ end }}
          rollouts: &rollouts >-
            {{ range printf "{__name__=~'ledgerlock_fleet_rollout_(appliances|contacts)', instance=%q, state=%q} * on (instance, rollout) group_left (message) group without (state) (ledgerlock_fleet_rollout_time_seconds)" $labels.instance $labels.state | query | sortByLabel "rollout" -}}
            {{ .Labels.rollout }} {{ printf "%q" .Labels.message }} ({{ .Value }}). {{ end }}
      - alert: LedgerlockAppliancesCloned
        expr: ledgerlock_fleet_contacts{state="cloned"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} appliances run in two places at once."
          shared: *shared
      # A change that cuts appliances off leaves no report of a failure. A node's restart makes contacts unknown, and not off.
      # An appliance that is cut off silently counts as off only once its heartbeat is overdue, so this adds little to that.
      # Those that are not off must have fallen, which a node's restart does not explain, and the off have risen, which decommissioning does not.
      - alert: LedgerlockAppliancesGoingOff
        expr: |
          ledgerlock_fleet_contacts{state="off"} and ignoring (state)
          ledgerlock_fleet_contacts{state="off"} - min_over_time(ledgerlock_fleet_contacts{state="off"}[30m])
            > ignoring (state) 0.05 * sum without (state) (ledgerlock_fleet_contacts)
          and ignoring (state)
          max_over_time(sum without (state) (ledgerlock_fleet_contacts{state!="off"})[30m:]) - sum without (state) (ledgerlock_fleet_contacts{state!="off"})
            > ignoring (state) 0.05 * sum without (state) (ledgerlock_fleet_contacts)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Over 5% of the appliances have gone off within half an hour, and {{ $value }} are off now.
          shared: *shared
          rollouts: *rollouts
      # If some of your appliances are always off, raise this threshold.
      - alert: LedgerlockAppliancesOff
        expr: ledgerlock_fleet_contacts{state="off"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} appliances are off."
          shared: *shared
      # The command's --behind-after says how long is long. This wait is for an appliance that has just returned.
      - alert: LedgerlockAppliancesBehind
        expr: ledgerlock_fleet_appliances{state="long_behind"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} appliances are not off, and have long lacked their configuration."
          shared: *shared
          rollouts: *rollouts
      - alert: LedgerlockRolloutStopped
        expr: ledgerlock_fleet_rollout_time_seconds{state="stopped"}
        labels: {severity: warning}
        annotations:
          summary: A wave of the rollout {{ $labels.rollout }} has not passed.
      # Contacts may be unknown for ten minutes after a node's restart.
      - alert: LedgerlockAppliancesUnknown
        expr: |
          ledgerlock_fleet_known == 1 and ignoring (state)
          (ledgerlock_fleet_appliances{state="unknown"} > 0 or ledgerlock_fleet_contacts{state="unknown"} > 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The state or the contact of some appliances is not known.
      # The first count of a million appliances takes some minutes, so it gets longer than one that has failed.
      # An exporter that keeps dying before that count ends would get this time anew at each start.
      - alert: LedgerlockFleetUnknown
        expr: |
          ledgerlock_fleet_known == 0 and on (job, instance) (ledgerlock_fleet_count_time_seconds or time() - process_start_time_seconds > 480)
          or max_over_time(ledgerlock_fleet_known[2m]) == 0 and on (job, instance) changes(process_start_time_seconds[20m]) >= 2
          or time() - ledgerlock_fleet_count_time_seconds > 900
          or sum without (state) (ledgerlock_fleet_contacts) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot count the appliances, or finds none, so failures would page nobody."
