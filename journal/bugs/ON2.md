# ON2. A quick restart of Prometheus paged again for a rule with `for: 5m`

Found by the tester of clients and alerts.

- **Showed.** After a restart of a second, the alert was pending for five minutes, expired in Alertmanager after four, and fired anew.
- **Cause.** Prometheus restores an alert only if its `for` reaches `--rules.alert.for-grace-period`, which is ten minutes. We shipped no flags.
- **Fix.** `deploy/prometheus/prometheus.env` sets it to zero. No rule of ours could do it: the webhook gets a resolved notice and a later start, exactly as for a service that is well for a minute and breaks again.
- **Test.** `ShippedPrometheusTest`, which fails without the flag.
- **Cost.** An alert that was pending at a restart can fire sooner after it.
