# F75. An upgrade stranded a resumed loop whose list works out a time

Found by a tester of the fixes. It is what remained of [F20](F20.md).

- **Showed.** Each item held `workflow.started_at + duration('1h')`. After the upgrade the resume failed with two of four items sent.
- **Cause.** In a list, only the id and the start themselves were blanks.
- **Fix.** The step is evaluated for another id and start too. What differs is a blank, if it is in the same places of each item and the rest tells the items apart.
- **Case.** The finder's script holds, 1 run of 1.
- **Test.** `AcrossTheThirdFormatTest.andThoughItsItemsHoldATimeThatIsWorkedOutFromItsStart`, which failed before.
- **Cost.** Items that are numbered, and whose targets are chosen by the start, are matched by their numbers, as the second release matched them.
