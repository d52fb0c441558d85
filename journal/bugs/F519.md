# F519. A resolved notice erases what `forkline_seen_at` has proved

Found by a tester of the clients and connectors. **It is open.**

- **Showed.** A firing was seen from 10 s to 300 s, and resolved. A delayed delivery then named it by an overlapping start time, and paged again.
- **Cause.** A resolved notice clears `lastedUntil`, since an estimate may be overstated ([L3](L3.md)). That also clears the annotation's times.
- **Tried, and undone.** 20a91c84 kept the latest such time through the notice, and the finder's six alerts then paged once each. But another tester showed two relapses that it swallowed, and that page without it: one first seen by a server whose clock is 90 s slow, and one named by a server that was paused through the recovery. A lost page is worse than a second one.
- **Test.** `FiringsTest.aResolvedNoticeLeavesWhatTheSendersClockHasProved` is expected to fail. Another there guards the relapse.
