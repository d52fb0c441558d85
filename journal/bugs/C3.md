# C3. A held write went to its tool's old definition

Found by a review of the decision core.

- **Showed.** A page that was held, and whose `url` was then mended, went to the wrong team.
- **Cause.** The definition was fixed when the step's turn came.
- **Fix.** A write that has never left takes the current definition, logs its order again, and queues anew. That includes one whose only attempt was taken back, as when the hold or the change came while its intent was on its way.
- **Test.** `RedefinedWriteTest`, which failed before. The original case holds. The simulator's rule that all attempts have one definition now counts those that leave.
- **Cost.** A write with two or more attempts keeps its definition, even if none of them left.
- **What went wrong.** At first such a write kept the old definition's retry time, and failed too early in 3 of 52,000 seeds.
