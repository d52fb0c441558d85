# Q2. Workers refuse the reads of a shard that has lost its terms

Found by the tester of the operator's tools, a model.

- **How it showed.** After a majority was wiped, the shard resumed from the survivor. Status was well, and no read was made.
- **Cause.** A worker keeps the highest term that it has seen, and the shard had gone back to a lower one.
- **Fix.** A poll that finds a majority empty skips 1,000 terms. Old disks on a majority show nothing, so a worker also goes back to an earlier term that keeps asking for 5 s while the highest is silent.
- **Test.** `RecoveryTest.aGroupThatResumesFromItsOnlySurvivorUsesNoTermAgain` and `LostTermsTest`, which both failed without their fixes.
- **Case.** `operations/worker-keeps-a-lost-term.mjs` held, then held. [F28](F28.md) has old disks.
- **Cost.** With old disks, reads wait 5 s. A deposed leader that went on asking for that long, with its successor silent, would get reads that count against no limit.
