# A Retry-After outlasted the change that should have ended it

Found on real processes, when a paused read's tool moved to another pool.

- **Showed.** The workflow waited out all 60 s, though the manual says that a change which can alter the request ends the pause.
- **Cause.** It had nothing to do with pools: a mended `url` did the same. The change did end the pause, but no event tells a workflow of it, and this one slept until the pause's end. The stories missed it because their planner wakes each workflow every millisecond.
- **Fix.** `PausedVersions` looks at the definitions of a workflow's paused reads once a second, and wakes it only if one has changed. To wake the workflow itself that often would have planned 40,000 of them each second of an outage.
- **Test.** `HeldPauseTest.aWorkflowThatNothingElseWakesSeesAChangeOfItsRequest`, which failed before for `url` and for `pool`.

## The other lead: a call during a pause

One call arrived during a pause in an upgrade under faults, and a few, up to 0.6 s into one, when workers restarted. The record of the upgrade was not kept, so its cause is by reading and by stories, and not proved.

| Way | Story in `HeldPauseTest` | Verdict |
| --- | --- | --- |
| A hedge is at a cold worker when the first attempt is refused | `onlyAHedgeThatWasOrderedBeforeTheRefusalWasHeardLeaves` | No order leaves once the leader has heard. The manual states the rest. |
| An early read's pause, which format 3 cannot log, loses its leader | `inTheThirdFormatAnEarlyReadsOutlastsItsLeaderAtItsWorker` | It holds. |
| The same, and its worker is lost or cut off too | | It is lost, as in the last release. The promises spoke only of a pause that no leader had heard of, and now state this limit. |
