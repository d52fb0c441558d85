# TC5: `resolve` accepts outputs that are sure to fail a later step

**Found by** the tester of the core, in four ways. Each lost the page that followed.

| Cause | Fix |
| --- | --- |
| A group's skipped member before the doubted one was taken for unknown. | It is null. |
| A later item with the same key was taken for unknown. | It has this output. |
| A step that the output skips, or leaves with no item, fails its reader, which does not read the output itself. | **Open.** See below. |
| A text with one unknown part was wholly unknown. | Its known parts go to the tool. An objection counts if it comes with every filling of the gaps, and goes without those parts. |

**Tests.** `ResolvedOutputTest.aMisfitThatIsReadByWayOf…` and `OutputCheckTest.theKnownPartOfAText…`. Every row was seen failing.

**What failed.** df52b7f4 refused the third kind too, unless a later reply could keep the reader from running. Seeds 5978 and 27722 then failed: the tool's own reply was refused, for a fault of the runbook.
Only `force` could record the truth then, and that also skips the wait for a silent sender, which can repeat a write. So we undid it. The tool's reply would fail that workflow just the same if it had come in time.
