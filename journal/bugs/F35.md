# F35. A leftover disk kept a restored cluster from forming

Found by a tester of the fixes.

- **How it showed.** A fourth coordinator, which no config named, kept its old disk. The empty nodes heard two clusters, and chose neither.
- **Cause.** The first version of the fix for [S4](S4.md) preferred a cluster that works, which a founder's cannot before its peers have chosen it.
- **Fix.** A lone founder announces itself, and is believed.
- **Test.** `ClusterBindingTest`. It fails with the fix taken out.
- **Case.** The tester's script passes, 1 run of 1.

The same tester suspected that a namespace's deletion could be refused as a revoked token's, if a node whose clock is ahead had just made that token. It is now dated no earlier than its token (`DeletionTest`).
