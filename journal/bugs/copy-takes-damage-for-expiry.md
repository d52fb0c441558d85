# Growth's copy took damage for expiry

A store may drop an ended workflow's history at any moment, so the copy took any part that it missed for that, and sent only the id.
What one replica had lost, as large results were before 3b2ca77e, was then lost to every replica of the child, with no word. A missing last progress was even copied as a result of null.
It was found by reading, after 18 workflows of a tester's run answered 410.

**Mend.** The copy asks the store for proof: expiry deletes the workflow's row in the lists, under the writer's lock. Without that, the growth is abandoned, and its setback names the node and the workflow.
A live workflow whose program is missing now fails it too.

**Tried first:** reporting it as damage, so that the replica refills and the next leader copies from a sound store. But with no failed checksum the likeliest cause is a bug, which every replica shares.
Each next leader would then have given up its files within seconds, and the shard would have lost its majority.

**Tests.** Two in `GrowthFactsTest` fail without the mend, and a third copies a result of 300 KB. No test removes a last progress or a program.
`EveryFactMovesTest` makes up every kind of fact by reflection and compares raw rows; it was seen to fail with the scan of alerts taken out.
