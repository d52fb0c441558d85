# UL4: a slow rejection of a right guess is waited for twice

**Found by** the tester of the last fixes. Four of six workflows lost their page at the deadline.

**Cause.** Our fix of [UC6](UC6.md) asked again however long the step had waited in its turn.

**Fix.** An optional step does so only within the share of its time to the deadline that any wait for a guess may take. After that the rejection counts, as it did before.

**Test.** `ConflictTest.anOptionalStepDoesNotWaitTwiceForASlowRejectionUnderADeadline`, seen failing.

**Cost.** UC6 is back for an optional step whose copy is rejected that slowly.
