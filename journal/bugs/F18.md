# F18. After a change of leader, a late resolve makes a sharer page again

Found by a tester of the fixes. It came with [G4](G4.md).

- **Showed.** Four workflows shared a page in doubt. After its window had passed, the coordinators were restarted and the doubt was resolved as applied. A sharer sent a second page.
- **Cause.** The receipt is dated back to its write, and `KeyGuard` shares it only with those who waited before its window ended. That time is only in memory, so a new leader takes it to be now.
- **Fix.** A claim says since when its step has waited. A new leader of a step that shows the doubt gives the time of its turn.
- **Test.** `LateResolveTest`, which failed before. The finder's script holds, 1 run of 1.
- **Cost.** It needs format 3. After a change of leader, a late item of a `for_each`, or a step that was held, may count as waiting from its step's turn, and so share a write whose window had passed.
