# CO3: writes side by side saved nothing, by the timeline

- **Found by** the tester of the console.
- **Showed.** Three writes of 1 s in a `together` gave 1.02 s for "One step at a time", where a `serial` run took 3.04 s.
- **Cause.** Only a call's time before its turn counted as saved, and a group's members share one turn.
- **Fix.** The overlap of [CO1](CO1.md) counts too. A member keeps the part of its call that lay beside earlier members'.
- **Test.** `SideBySideTest.oneStepAtATimeTheWritesOfAGroupTakeTheSumOfTheirTimes`.
