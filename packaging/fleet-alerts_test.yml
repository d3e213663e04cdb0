# promtool test rules packaging/fleet-alerts_test.yml
# Each case lists every alert that fires, so it also shows which stay quiet.
rule_files: [fleet-alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy fleet, through a slow first count, a reboot and a node's restart
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="e"}', values: 0x30}
      - {series: 'ledgerlock_fleet_known{instance="e"}', values: 0x5 1x24}
      - {series: 'ledgerlock_fleet_count_time_seconds{instance="e"}', values: _x6 0 420+60x23}
      - {series: 'ledgerlock_fleet_appliances{instance="e", state="current"}', values: _x6 300x24}
      - {series: 'ledgerlock_fleet_appliances{instance="e", state="failed"}', values: _x6 0x24}
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="online"}', values: _x6 300x3 298x2 300x1 200x9 300x5}
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="off"}', values: _x6 0x3 2x2 0x17}
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="unknown"}', values: _x6 0x8 100x9 0x5}
      - {series: 'ledgerlock_fleet_rollout_time_seconds{instance="e", rollout="r1", state="finished"}', values: _x6 1x24}
    promql_expr_test:
      - expr: &fired group by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 30m
        exp_samples: []

  - name: a bad change pages within a minute, and names what the failures share
    interval: 15s
    input_series:
      - {series: 'ledgerlock_fleet_appliances{instance="e", state="failed"}', values: 0x3 83x9}
      - {series: 'ledgerlock_fleet_label_appliances{instance="e", key="model", value="x200", state="failed"}', values: _x4 83x9}
      - {series: 'ledgerlock_fleet_label_appliances{instance="e", key="ring", value="1", state="current"}', values: 200x13}
      - {series: 'ledgerlock_fleet_label_appliances{instance="e", key="ring", value="1", state="failed"}', values: _x4 80x9}
      - {series: 'ledgerlock_fleet_label_appliances{instance="e", key="site", value="ber", state="failed"}', values: _x4 41x9}
      - {series: 'ledgerlock_fleet_label_appliances{instance="another", key="site", value="ams", state="failed"}', values: 90x13}
      - {series: 'ledgerlock_fleet_rollout_appliances{instance="e", rollout="r1", state="failed"}', values: _x4 83x9}
      - {series: 'ledgerlock_fleet_rollout_time_seconds{instance="e", rollout="r1", state="stopped", message="raise the MTU"}', values: _x4 1x9}
    alert_rule_test:
      - alertname: LedgerlockAppliancesFailed
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: critical, instance: e, state: failed}
            exp_annotations:
              summary: 83 appliances have failed to apply their configuration.
              shared: "model=x200 (83 of its 83). ring=1 (80 of its 280). "
              rollouts: 'r1 "raise the MTU" (83). '
    promql_expr_test:
      - expr: *fired
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockAppliancesFailed", instance="e"}'}
          - {value: 1, labels: '{alertname="LedgerlockRolloutStopped", instance="e"}'}

  - name: a site goes off at once, while elsewhere a tenth has long been off
    interval: 1m
    input_series:
      - {series: 'ledgerlock_fleet_contacts{instance="site", state="online"}', values: 300x5 250x1}
      - {series: 'ledgerlock_fleet_contacts{instance="site", state="off"}', values: 0x5 50x1}
      - {series: 'ledgerlock_fleet_label_contacts{instance="site", key="site", value="ber", state="off"}', values: _x6 50x1}
      - {series: 'ledgerlock_fleet_label_appliances{instance="site", key="site", value="ber", state="current"}', values: 52x7}
      - {series: 'ledgerlock_fleet_contacts{instance="tenth", state="online"}', values: 270x7}
      - {series: 'ledgerlock_fleet_contacts{instance="tenth", state="off"}', values: 30x7}
    alert_rule_test:
      - alertname: LedgerlockAppliancesGoingOff
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, instance: site, state: "off"}
            exp_annotations:
              summary: Over 5% of the appliances have gone off within half an hour, and 50 are off now.
              shared: "site=ber (50 of its 52). "
              rollouts: ""
    promql_expr_test:
      - expr: *fired
        eval_time: 7m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockAppliancesGoingOff", instance="site"}'}
          - {value: 1, labels: '{alertname="LedgerlockAppliancesOff", instance="tenth"}'}

  - name: a tenth is revoked and then deleted, while one appliance has long been off
    interval: 1m
    input_series:
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="online"}', values: 300x5 270x6}
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="revoked"}', values: 0x5 30x2 0x3}
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="off"}', values: 1x12}
    promql_expr_test:
      - expr: *fired
        eval_time: 12m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockAppliancesOff", instance="e"}'}

  - name: appliances are cloned, long behind or unknown
    interval: 1m
    input_series:
      - {series: 'ledgerlock_fleet_contacts{instance="cloned", state="cloned"}', values: 1x20}
      - {series: 'ledgerlock_fleet_appliances{instance="behind", state="long_behind"}', values: 1x20}
      - {series: 'ledgerlock_fleet_appliances{instance="returned", state="long_behind"}', values: 1x2 0x17}
      - {series: 'ledgerlock_fleet_known{instance="state"}', values: 1x20}
      - {series: 'ledgerlock_fleet_appliances{instance="state", state="unknown"}', values: 1x20}
      - {series: 'ledgerlock_fleet_known{instance="both"}', values: 1x20}
      - {series: 'ledgerlock_fleet_appliances{instance="both", state="unknown"}', values: 1x20}
      - {series: 'ledgerlock_fleet_contacts{instance="both", state="unknown"}', values: 1x20}
    promql_expr_test:
      - expr: *fired
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockAppliancesCloned", instance="cloned"}'}
          - {value: 1, labels: '{alertname="LedgerlockAppliancesBehind", instance="behind"}'}
          - {value: 1, labels: '{alertname="LedgerlockAppliancesUnknown", instance="state"}'}
          - {value: 1, labels: '{alertname="LedgerlockAppliancesUnknown", instance="both"}'}

  - name: an exporter is cut off, never loads, is stuck, or finds no agent
    interval: 1m
    input_series:
      - {series: 'ledgerlock_fleet_known{instance="cut-off"}', values: 1x17 0x2}
      - {series: 'ledgerlock_fleet_count_time_seconds{instance="cut-off"}', values: 0+60x17 1020x2}
      - {series: 'ledgerlock_fleet_known{instance="loading", cluster_id="c"}', values: 0x20}
      - {series: 'process_start_time_seconds{instance="loading"}', values: 0x20}
      - {series: 'ledgerlock_fleet_known{instance="stuck"}', values: 1x20}
      - {series: 'ledgerlock_fleet_count_time_seconds{instance="stuck"}', values: 0x20}
      - {series: 'ledgerlock_fleet_known{instance="empty"}', values: 1x20}
      - {series: 'ledgerlock_fleet_contacts{instance="empty", state="online"}', values: 0x20}
    promql_expr_test:
      - expr: *fired
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockFleetUnknown", instance="cut-off"}'}
          - {value: 1, labels: '{alertname="LedgerlockFleetUnknown", instance="loading"}'}
          - {value: 1, labels: '{alertname="LedgerlockFleetUnknown", instance="stuck"}'}
          - {value: 1, labels: '{alertname="LedgerlockFleetUnknown", instance="empty"}'}

  - name: a tenth goes off beside as many that have long been revoked
    interval: 1m
    input_series:
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="online"}', values: 270x5 240x1}
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="off"}', values: 0x5 30x1}
      - {series: 'ledgerlock_fleet_contacts{instance="e", state="revoked"}', values: 30x7}
    promql_expr_test:
      - expr: *fired
        eval_time: 7m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockAppliancesGoingOff", instance="e"}'}

  - name: an exporter keeps dying before its first count ends
    interval: 1m
    input_series:
      - {series: 'ledgerlock_fleet_known{instance="e"}', values: 0x5}
      - {series: 'process_start_time_seconds{instance="e"}', values: 0+60x5}
    promql_expr_test:
      - expr: *fired
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: '{alertname="LedgerlockFleetUnknown", instance="e"}'}
