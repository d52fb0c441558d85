# Q11. Without a quorum, no node could be scraped

Found by the tester of the operator's tools, a model.

- **How it showed.** `/metrics` got 503, so the alert for that state could not fire.
- **Cause.** An issued token is judged only by a current catalog.
- **Fix.** Such a node answers with its own gauges, which name no namespace. A stale catalog is not used, since its tokens may have been revoked.
- **Test.** `OutageMetricsTest`.
- **Case.** `no-metrics-in-an-outage` holds.
- **Cost.** During that outage, anything that looks like an issued token can read those gauges.
