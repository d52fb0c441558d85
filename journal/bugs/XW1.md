# XW1: a key had two texts, by which runbook had sent the write that it read

Found by the tester of the fixes of writes. It came from our fix of [VO1](VO1.md), and was never released.

- **Showed.** Two runbooks shared a ticket whose `output` loops over an object in braces. Only one had a key that read it, so they had different dialects, and that key paged twice.
- **Cause.** A shared write's reply is shaped in its sender's dialect.
- **Fix.** A runbook with a keyed write whose tool the third dialect could change keeps the second, whatever its own keys read.
- **Test.** `KeysOfAnUpgradeTest.soDoesAWriteWhoseReply…`, seen failing.
- **Cost.** As VO1's.
- **Left.** A workflow keeps its dialect if a tool gains such a loop while it is open. That edit changes the key's text for others too. `aSharedWriteHasOneDialectThoughItsToolGainsALoopMeanwhile` is marked. It shows the dialect, and the second page is only reasoned.
