# F21. An upgrade stops stored writes that pass a spare argument

Found by a tester of the fixes. It came with [N1](N1.md) and [U7](U7.md).

- **Showed.** A step gave `args: ${{ item }}` to a tool whose `body` used a part of it. After the upgrade, a running workflow and a new one both failed unsent. An `on_failure` notice with a spare argument was not sent, and only the log said so.
- **Cause.** `Delivery` checks every write with `UnusedArgs.ofWrite`, whatever its workflow's [dialect](../dialects.md) and whatever its pinned tool used.
- **Fix.** A workflow from before the upgrade fails only for an argument that its pinned tool used. A notice, or a whole object, may have spare fields if the tool gets every name that it reads and is no DELETE.
- **Test.** `AcrossTheThirdFormatTest.aRunningWorkflowSendsAWriteWithAnArgumentThatItsToolNeverUsed`, which failed before; `WriteAsGivenTest` and `UnusedArgsTest` for new workflows and notices, both of which fail if every spare argument is refused. The finder's script holds, 1 run of 1.
- **Also.** A second reading found that a name which only the tool's `output` missed had the same effect. `UnusedArgsTest.aNameThatOnlyTheOutputMissesMakesNoSpareArgumentSuspect` failed before that was mended.
- **Cost.** A spare field beside an optional one that is not given looks like a misspelling, and still fails a step's write. Since [F81](F81.md), it stops a notice only if that is a DELETE.
