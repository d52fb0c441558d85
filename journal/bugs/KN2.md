# KN2. A growth's copy took damage for expiry

Found by reading, after 18 workflows of a tester's run answered 410. The fix comes from the work that was set aside, where it is `copy-takes-damage-for-expiry`.

- **Cause.** A store may drop an ended workflow's history at any moment, so the copy took any part that it missed for that, and sent only the id. What one replica had lost was then lost to every replica of the child, with no word. A missing last progress was even copied as a result of null.
- **Fix.** The copy asks the store for proof: expiry deletes the workflow's row in the lists, under the writer's lock. Without that the growth is abandoned, and its reason names the node and the workflow.
- **Tried first.** Reporting it as damage, so that the replica refills. But with no failed checksum the likeliest cause is a bug, which every replica shares. Each next leader would have given up its files, and the shard would have lost its majority.
- **Tests.** Two in `GrowthFactsTest` fail without the fix. No disk fault is known to reach this on real nodes.
- **Cost.** Up to three more reads for each id whose history has expired.
