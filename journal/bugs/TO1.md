# TO1: an alert pages again after a restore, if Prometheus has restarted too

**Found by** the tester of the operator's tools.

**Cause.** A restored cluster judged by `startsAt` whether an alert had begun before it, and a restarted Prometheus gives a new one.

**Fix.** `forkline_active_at` counts too. Without that annotation, nothing in a delivery tells the two apart: see [KN43](KN43.md).

**Test.** `WebhookTest.aRestartedPrometheusDoesNotHideThatAnAlertBeganBeforeARestore`, seen failing.

**Cost.** A person is also asked about an alert that was only pending at the restore, or whose annotation is left over from a firing before it.
