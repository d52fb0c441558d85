# S3. A running coordinator ignored new holds after the metadata group lost entries

Found by a review of the replication, store and coordinator code.

- **How it showed.** After a majority was wiped, a fourth node whose copy was ahead sent held writes and accepted a revoked token.
- **Cause.** A version was only a number. A higher one passed for current, and a node's catalog ignored a lower revision.
- **Fix.** Each version has a lineage, a digest of the updates so far. A copy whose lineage the leader does not know counts as version 0 and is replaced whole. It is set back only after a round that began after its question, which a deposed leader cannot finish. Naming each leader's reign would have done too, but would send every node the whole catalog at every election.
- **Test.** `MetadataLeaderTest`. It fails with the fix taken out.
- **Case.** `copy-ahead-of-the-group` holds, 1 run of 1.
- **Cost.** The lineage is in the third format. Before that, only a copy that is still ahead of the group is noticed.
