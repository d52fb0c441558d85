# Scrapes three coordinators. Workers have no port; their calls show in the coordinators' metrics.
# Start Prometheus with the flags in prometheus.env.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - forkline.rules.yml

scrape_configs:
  - job_name: forkline # The rules and the dashboard use this name.
    scheme: https
    tls_config:
      ca_file: forkline-ca.pem
    authorization:
      credentials_file: forkline.token # A token of the whole cluster, with the role read.
    static_configs:
      - targets: [c0.example.com:7400, c1.example.com:7400, c2.example.com:7400]
