# Sends alerts to Forkline, whose alert routes choose the runbook.
route:
  receiver: forkline
  group_wait: 0s # Each alert gets its own workflow, so waiting for a group only adds delay.
  routes:
    # Forkline cannot be the one to report its own trouble.
    - matchers: ['alertname =~ "Forkline.*"']
      receiver: people

receivers:
  - name: people # Add your pager here.
  - name: forkline
    # Name every coordinator. Doubled deliveries make one workflow, and any node may be down.
    webhook_configs:
      - url: https://c0.example.com:7400/v1/namespaces/default/alertmanager
        send_resolved: false
        http_config: &forkline
          tls_config:
            ca_file: forkline-ca.pem
          authorization:
            credentials_file: forkline-run.token # A token with the role run.
      - url: https://c1.example.com:7400/v1/namespaces/default/alertmanager
        send_resolved: false
        http_config: *forkline
      - url: https://c2.example.com:7400/v1/namespaces/default/alertmanager
        send_resolved: false
        http_config: *forkline
