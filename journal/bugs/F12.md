# F12. A new leader sent writes past their deadline

Found by the second tester of the core.

- **Showed.** After an outage, up to 282 of 300 writes left 7 to 29 s late.
- **Cause.** An inherited write was released before its workflow's first move had looked at the deadline.
- **Fix.** [L1](L1.md)'s fix had closed this: no write leaves before its turn has taken it up.
- **Test.** `DeadlineTest.aBusyNewLeaderReleasesNoWritePastItsDeadline`. It fails with that rule taken out. The finder's script holds, after kills and after pauses: 1 run each, with none of 100 writes sent.
