# FM2: a seldom-used runbook's first failure raises no alert

**Found by** a model that used the product as a new platform team would.

**Cause.** `rate()` needs a sample from before the count, and the series was born at 1. A restart that left a counter at its old value hid a lost notice or a refused alert in the same way.

**Fix.** A defined runbook's counts of ends are exported from 0. That cannot help before the first scrape, so all three rules on counters also take the whole of a series that is new, or whose process is.
They do not where Prometheus merely missed a process that it knew. `ForklineAlertsRefused` used to page for old refusals 15 minutes after such a gap.

**Test.** `ShippedRulesTest`, with promtool and a real Prometheus, and `MetricsTest.aRunbookThatHasNeverRunHasEndedNoTimes`.

**Limit.** A count is lost if its process dies before the next scrape.
