# XW1: a key had two texts, by which runbook had sent the write that it read

Found by the tester of the fixes of writes. It came from our fix of [VO1](VO1.md), and was never released.

- **Showed.** Two runbooks shared a ticket whose `output` loops over an object in braces. Only one had a key that read it, so they had different dialects, and that key paged twice.
- **Cause.** A shared write's reply is shaped in its sender's dialect.
- **Fix.** A runbook with a keyed write whose tool the third dialect could change keeps the second, whatever its own keys read.
- **Test.** `KeysOfAnUpgradeTest.soDoesAWriteWhoseReply…`, seen failing.
- **Cost.** As VO1's.
- **The second fix.** A workflow kept the third dialect if its tool gained such a loop while it was open. Now a keyed write's order always names the second. `aSharedWriteHasOneDialectThoughItsToolGainsALoopMeanwhile` tests it.
