# TC5: `resolve` accepts outputs that are sure to fail a later step

**Found by** the tester of the core, in four ways. Each lost the page that followed.

| Cause | Fix |
| --- | --- |
| A group's skipped member before the doubted one was taken for unknown. | It is null. |
| A later item with the same key was taken for unknown. | It has this output. |
| A step that the output skips, or leaves with no item, fails its reader, which does not read the output itself. | `SwayedSteps` notes such steps, and a read of one counts as a read of the output, unless a later reply can keep its step from running. |
| A text with one unknown part was wholly unknown. | Its known parts go to the tool. An objection counts if it comes with every filling of the gaps, and goes without those parts. |

**Tests.** `ResolvedOutputTest.aMisfitThatIsReadByWayOf…`, `OutputCheckTest.anOutputThatFailsAStepByWayOfAnother…` and `OutputCheckTest.theKnownPartOfAText…`. Every row was seen failing.

**What failed.** The first fix of the third kind failed seeds 5978 and 27722: the tool's own reply was refused, in a runbook that does fail on it. We undid it, in the belief that `force` also skips the wait for a silent sender.
That was wrong. With an output, `force` skips only this check. So the fix came back, and the simulator's rule was the fault, since it contradicted the promise.
The rule now lets an unforced output be refused, and then demands that the serial run of its workflow, or of the key's holder, has an expression that fails or is cut short. A second reader found that [looser than the promise](../stricter-checks-reading.md), and it missed [XW2](XW2.md), whose runbooks the simulator does not write.

**Cost.** A true reply that fails its runbook in this way needs `force`, as one that fails it directly does.
