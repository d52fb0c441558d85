# F21. An upgrade stops stored writes that pass a spare argument

Found by a tester of the fixes. It came with [N1](N1.md) and [U7](U7.md). **It is open.**

- **Showed.** A step gave `args: ${{ item }}` to a tool whose `body` used a part of it. After the upgrade, a running workflow and a new one both failed unsent. An `on_failure` notice with a spare argument was not sent, and only the log said so. The finder's script still shows it.
- **Cause.** `Delivery` checks every write with `UnusedArgs.ofWrite`, whatever its workflow's [dialect](../dialects.md) and whatever its pinned tool used.
- **Test.** `AcrossTheThirdFormatTest.aRunningWorkflowSendsAWriteWithAnArgumentThatItsToolNeverUsed` is marked as failing. The notice has no test.
- **Why it is open.** No fix has been tried, and a new step is meant to fail. A running workflow could be checked as `UnusedArgs.ofRead` checks it: only for what its pinned tool used.
