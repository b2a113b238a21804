# Scrapes the cluster that a plain "cutwater up" starts. docs/operations/monitoring.md has the
# settings for nodes with TLS.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: cutwater
    static_configs:
      - targets: [127.0.0.1:7407, 127.0.0.1:7408, 127.0.0.1:7409] # coordinators
      - targets: [127.0.0.1:7410, 127.0.0.1:7411, 127.0.0.1:7412] # stores
      - targets: [127.0.0.1:7413, 127.0.0.1:7414] # workers
      - targets: [127.0.0.1:7415] # gateway
