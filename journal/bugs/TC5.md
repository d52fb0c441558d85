# TC5: `resolve` accepts outputs that are sure to fail a later step

**Found by** the tester of the core, in four ways. Each lost the page that followed.

| Cause | Fix |
| --- | --- |
| A group's skipped member before the doubted one was taken for unknown. | It is null. |
| A later item with the same key was taken for unknown. | It has this output. |
| A step that the output skips, or leaves with no item, fails its reader, which does not read the output itself. | That counts, unless a later reply may keep the reader from running. |
| A text with one unknown part was wholly unknown. | Its known parts go to the tool. An objection counts if it comes with every filling of the gaps, and goes without those parts. |

**Tests.** `ResolvedOutputTest.aMisfitThatIsReadByWayOf…` and `OutputCheckTest.theKnownPartOfAText…`. Every row was seen failing.

**Cost.** A true output that makes a runbook fail by its own unguarded read now needs `force`.
