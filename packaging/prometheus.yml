# An example. List every node, anchor and archiver, at the address that its LEDGERLOCK_METRICS names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerlock
    static_configs:
      - targets: [n1.example:7410, n2.example:7410, n3.example:7410, a1.example:7410, a2.example:7410, a3.example:7410]
