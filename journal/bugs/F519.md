# F519. A resolved notice erased what `forkline_seen_at` had proved

Found by a tester of the clients and connectors.

- **Showed.** A firing was seen from 10 s to 300 s, and resolved. A delayed delivery then named it by an overlapping start time, and paged again.
- **Cause.** A resolved notice clears `lastedUntil`, since an estimate may be overstated ([L3](L3.md)). That also cleared the annotation's times, which are no estimates.
- **Fix.** `Firing.seenUntil` keeps the latest such time through the notice. It takes none that is ahead of the cluster's clock, which could swallow a relapse.
- **Test.** `FiringsTest.aResolvedNoticeLeavesWhatTheSendersClockHasProved`, which failed before. Another there guards the relapse.
- **Case.** Six alerts of six paged twice before, and none after, 1 run each.
- **Cost.** One field of format 3. A relapse that its sender dates before the last `forkline_seen_at`, because its clock went back, now counts as the same firing after a resolved notice too.
