global:
  scrape_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: onetrip
    static_configs:
      - targets: ["us-east:8001", "eu:8001", "asia:8001"]
