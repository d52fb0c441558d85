# RE1. A growth lost the runbook of a workflow that was submitted during its copy

Found by the tester of growth and marks.

- **How it showed.** A runbook had not run for two days. Of 12 workflows that were accepted during `copying`, the 5 that moved were set aside for good.
- **Cause.** A history outlasts its program by six days. The copy noted an old workflow's program as sent though the store had dropped it, and so skipped it when a new workflow brought it back.
- **Fix.** `ProgramExport` notes a program only once it is packed.
- **Repair.** A leader whose store lacks a program looks for its digest among the catalog's current and kept versions, and then in the node's other stores, and logs what it finds. A resume and a `resolve` look there too. If none has it, the operator applies the old definitions and restarts the leader.
- **Not done.** Abandoning a growth for a live workflow without a program. One that cannot be repaired would have barred every later growth, and it loses nothing by moving.
- **Tests.** Three cases of `GrowthFactsTest` and both of `LostProgramTest` fail without the fix. The simulator's stores now drop unneeded programs at each election, since no seed lasts a day. It found the bug in 3 of its first 2,336 seeds, and `note-a-missing-program-as-sent` keeps that so. At first that sweep also took programs from a half-filled child, which no real store does, and failed one seed in 50,000.
- **Cost.** One look into the store for each copied workflow whose program has gone.
