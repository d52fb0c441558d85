# CO5: an open group hid its other members

- **Found by** the tester of the console.
- **Showed.** A person was asked about one write, and not told that another had failed or taken effect.
- **Cause.** Settled members were only in the workflow's progress, which no view showed.
- **Fix.** The state has `members`, which the console and `forkline get` show. From format 5, the leader also tells what each unsettled one waits for.
- **Test.** `SideBySideTest.aDoubtIsShownWithTheOtherMembersOfItsGroup` and the next, in Chromium.
- **Cost.** The state of a workflow in the middle of a group or a list is larger.
