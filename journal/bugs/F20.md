# F20. An upgrade fails a resumed `for_each`, and no resume sends the rest

Found by a tester of the fixes. It came with [L1](L1.md). **It is open.**

- **Showed.** A loop of writes had `workflow.id` in its arguments, and was resumed before the upgrade. After it, the loop failed with two of four items sent, as did two more resumes. The finder's script still shows it.
- **Cause.** The second release gave a resume its own id, so the logged items hold two ids. `BegunStep.fits` compares whole arguments, and no single id fits them all.
- **Test.** `AcrossTheThirdFormatTest.aLoopThatWasResumedBeforeSendsTheRestThoughItReadsItsId` is marked as failing. Its story without the id passes.
- **Why it is open.** No fix has been tried. An inherited item could be compared under the id and start of the run that sent it.
