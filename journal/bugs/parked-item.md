# A parked workflow's output is checked as its list's first item (open)

- **Found by** simulator seed 30044068 on `d7cfb497`, which still fails. The oracle is right. The code dates from `2a18e6ea` and is in 0.3, so the mend of [GW7](GW7.md), which we suspected first, is not the cause.
- **Shows.** A bug has parked a workflow whose second item is in doubt. A later step reads `steps.s0[0].value`. The item's true reply is refused four times, since it would fail a later step if it were the first item's. A leader that does not park the workflow accepts the same request.
- **Cause.** A parked workflow's values may not load, so `OutputReaders.waiting` falls back on `OutputCheck.ofAnyWorkflow`. That puts the reply in row 0, and takes the other rows for unknown. This suits a key's sharers, any of whose rows may get the reply. But the workflow's own write has one row.
- **Harm.** It takes a parked workflow, a doubt on a later item, and an expression that picks a row by its number. A refusal changes nothing, and `--force` overrides it. In the other direction, an output that fails an expression on its own row is accepted as if it were forced. The tool's true reply, once recorded, gives what the serial run gives.
- **Fix, not tried.** Give the check the write's row, and leave every other row open. The write's id does not say which row that is: in order, it counts only the items that have a call. `DryEvaluation` also assumes, without a workflow, that the known rows come first. That is too much to change without a whole run of CI.
- **Tests.** Two in `ParkedOutputTest` are marked, one for each direction. Each has a twin that is not parked, and passes.
