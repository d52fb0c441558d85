# E2. Across a partition, reads used an old definition

Found by the tester who extended the promises checker.

- **Showed.** 15 s after a host was barred and a url mended, the far side still called both, and wrote on the replies.
- **Cause.** Only writes and submissions asked whether the node's catalog was current.
- **Fix.** `Reads.maySend` starts no read without the metadata lease, and looks again as a late order leaves. The wait uses up no `retry_for`.
- **Test.** `CurrentDefinitionTest`, which failed before. The original case holds.
- **Cost.** Availability: reads now stop 4 s after a node loses the metadata group.
