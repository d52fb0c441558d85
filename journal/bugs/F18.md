# F18. After a change of leader, a late resolve makes a sharer page again

Found by a tester of the fixes. It came with [G4](G4.md). **It is open.**

- **Showed.** Four workflows shared a page in doubt. After its window had passed, the coordinators were restarted and the doubt was resolved as applied. A sharer sent a second page. The finder's script still shows it.
- **Cause.** The receipt is dated back to its write, and `KeyGuard` shares it only with those who waited before its window ended. That time is only in memory, so a new leader takes it to be now.
- **Test.** `LateResolveTest` is marked as failing. Its story without the change of leader passes.
- **Why it is open.** No fix has been tried. A claim could carry a logged time from which its step has waited.
