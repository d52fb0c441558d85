# Sends alerts to Forkline, whose alert routes choose the runbook.
route:
  receiver: forkline
  # Each alert gets its own workflow, so it gets its own group, and never waits for another alert.
  group_by: ['...']
  group_wait: 0s
  group_interval: 2s # An alert that resolves and fires again is passed on within this time.
  # A repeat starts nothing. It proves that the alert still fires, which lets Forkline recognise
  # the firing under the new start time that it gets when Prometheus restarts. A delivery does not
  # say how old it is, so it proves that only if its rule has this annotation:
  #   forkline_seen_at: '{{ with query "time()" }}{{ . | first | value | printf "%.3f" }}{{ end }}'
  # A silence stops the repeats. This one covers that, with the rule's own name in place of NAME:
  #   forkline_active_at: '{{ $q := "alertname=`NAME`" }}{{ range $k, $v := $labels }}{{ if ne $k "__name__" }}{{ $q = printf "%s,%s=%q" $q $k $v }}{{ end }}{{ end }}{{ with printf "max(ALERTS_FOR_STATE{%s})" $q | query }}{{ . | first | value | printf "%.0f" }}{{ end }}'
  repeat_interval: 30s
  routes:
    # Forkline cannot be the one to report its own trouble.
    - matchers: ['alertname =~ "Forkline.*"']
      receiver: people
      # People should not inherit the settings above.
      group_by: [alertname]
      group_wait: 30s
      group_interval: 5m
      repeat_interval: 4h

receivers:
  - name: people # Add your pager here.
  - name: forkline
    # Name every coordinator. Doubled deliveries make one workflow, and any node may be down.
    webhook_configs:
      - url: https://c0.example.com:7400/v1/namespaces/default/alertmanager
        send_resolved: true
        http_config: &forkline
          tls_config:
            ca_file: forkline-ca.pem
          authorization:
            credentials_file: forkline-run.token # A token with the role run.
      - url: https://c1.example.com:7400/v1/namespaces/default/alertmanager
        send_resolved: true
        http_config: *forkline
      - url: https://c2.example.com:7400/v1/namespaces/default/alertmanager
        send_resolved: true
        http_config: *forkline
