# F520. A relapse does not page if one Prometheus of a pair was paused through the recovery

Found by a tester of the fixes, with Prometheus and Alertmanager themselves. **It is open.**

- **Showed.** An alert paged. Server B was paused, the service recovered, and Forkline got the resolved notice. The service broke again, and B went on and sent its old start time. Alertmanager merged the other server's new start time into that one, and no second page came.
- **Cause.** A known start time is a repeat for ever, even after a resolved notice. [F37](F37.md) chose that, since an alert that only expired at Alertmanager is also resolved, and then comes back under its start time.
- **Why it is open.** No fix was tried, since it was found too shortly before the release. A rule would have to tell a recovery from an expiry, perhaps by the notice's `endsAt`, which is not read today, and allow for a peer that lags.
- **Test.** `FiringsTest.aRelapseUnderTheOldStartTimePages` is expected to fail.
