# A notice that was lost before the first scrape paged nobody

Reasoned by the tester of restores.

- **Cause.** After a restore, Prometheus's token is refused until `token keep`. A counter that is first seen at 1 has no `increase`.
- **Fix.** `ForklineNoticeLost` also fires for a counter that appears above zero, in a process's first day.
- **Test.** `ShippedPrometheusTest#aNoticeThatWasLostBeforeTheFirstScrapePages`.
- **Cost.** On that day, a gap of five minutes in the scrapes can page again for the same notice.
