# F519. A resolved notice erased what `forkline_seen_at` had proved

Found by a tester of the clients and connectors.

- **Showed.** A firing was seen from 10 s to 300 s, and resolved. A delayed delivery then named it by an overlapping start time, and paged again.
- **Cause.** A resolved notice cleared how long the firing had lasted, since that could be an estimate ([L3](L3.md)).
- **Tried, and undone.** 20a91c84 kept that time and answered 200. It swallowed the relapse of a server whose clock was 90 s slow, and of one that had been paused.
- **Fix.** Such a delivery gets 503, for as long as its annotation lies before the notice's `endsAt`. A slow clock then only delays a relapse.
- **Test.** `FiringsTest.aCopyFromBeforeTheEndNeverPagesUnderAnyOfItsStartTimes` and `aSlowClockDelaysARelapseByItsError`.
