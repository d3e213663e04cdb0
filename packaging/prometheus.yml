# An example. List every node, anchor and archiver, at the address that its LEDGERLOCK_METRICS names, and "fleet metrics".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml, fleet-alerts.yml]

scrape_configs:
  - job_name: ledgerlock
    static_configs:
      - targets: [h1.example:7410, h2.example:7410, h3.example:7410, h1.example:7412, h2.example:7412, h3.example:7412]
      - targets: [h1.example:7413]
