# F520. A relapse did not page if a Prometheus was paused through the recovery

Found by a tester of the fixes, with Prometheus and Alertmanager themselves.

- **Showed.** An alert paged, and its resolved notice came. The service broke again, and the server that had slept sent its old start time. No second page came. One server is enough.
- **Cause.** A known start time was a repeat for ever, even after a resolved notice. [F37](F37.md) had chosen that.
- **Fix.** A resolved notice ends the firing. The old start time gets 503 for a minute, and then a workflow. See [the design](../alerts.md#the-second-design-a-span-and-a-503-for-what-cannot-be-told).
- **Test.** `FiringsTest.aRelapseUnderTheOldStartTimePagesOnceAfterAMinute`, `FiringRuleTest` and `ShippedAlertmanagerTest`.
- **Cost.** An alert that only expired, and returns, pages again. That reverses F37.
