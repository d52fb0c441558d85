# F86. A hand-over to a starved node stalled a shard for 5.3 s

Found by CI, in `ShortRunTest.anUpgradeFromTheFirstReleaseUnderLoadBreaksNoPromise`. Nothing was lost.

- **Showed.** A coordinator was starved of CPU 2 s after its restart, while the others were handing its shards back. Six hand-overs failed, and one workflow took 5.3 s where 5 are allowed.
- **Cause.** A leader resigns before it hands over. When that failed, it stepped down, and the group waited for an election time-out on top. The logs do not say which shard that workflow was in, so a starved node that did take the lead may have been the cause instead.
- **Fix.** After a failed hand-over, the leader hands over to another member that has caught up.
- **Test.** `SecondSuccessorTest`, which fails without the fix. The fault run is unchanged.
