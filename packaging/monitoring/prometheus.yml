# A minimal Prometheus configuration. List the metrics_listen address of each server.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: haul
    static_configs:
      - targets: ["127.0.0.1:7402"]
