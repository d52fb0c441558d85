# F20. An upgrade failed a resumed `for_each`, and no resume sent the rest

Found by a tester of the fixes. It came with [L1](L1.md).

- **Showed.** A loop of writes had `workflow.id` in its arguments, and was resumed before the upgrade. After it, the loop failed with two of four items sent, as did two more resumes.
- **Cause.** The second release gave a resume its own id, so the logged items hold two ids. `BegunStep.fits` compared whole arguments, and no single id fits them all.
- **Fix.** For such a resume only, the items may also match an `ArgsPattern`: the arguments with a blank wherever `workflow` shows. All else must still be equal, in order.
- **Not chosen.** Comparing each item under the run that sent it. That run's start is in another shard, or has expired.
- **Test.** `AcrossTheThirdFormatTest`, which was marked as failing before. The finder's script holds, 1 run of 1.
- **Cost.** If the list has other items or another order under its new `workflow`, the loop still fails, as it must. [F75](F75.md) followed.
