# VO2: every doubt that one `for_each` had left showed its first item's write

Found by the tester of the operator's tools. It came from our fix of [LE7](LE7.md).

- **Showed.** Two pages lost their replies and carried on. Both doubts had the first one's `args`, key and time, so a person called both applied, and one team was never paged.
- **Cause.** A doubt was paired with its write by step and index, and only an `at_once` has an index. A day after its end, an `at_once` lost that too, when its store dropped the program.
- **Fix.** They are paired by their order, in `doubts` and in `carried_doubts`. The program is also looked for in the catalog.
- **Not chosen.** An index for every `for_each`. The attempt already names the item, and a bulk resolve and the released `forkline resolve` refuse a doubt that has an index.
- **Test.** `GroupDoubtsTest.eachDoubtOfOneForEachTellsOfItsOwnWrite`, seen failing.
- **Cost.** None.
