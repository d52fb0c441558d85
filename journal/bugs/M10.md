# M10. A removed coordinator accepted a revoked token

Found by the tester of the replicated core.

- **How it showed.** For about 3 s after the revocation's answer, a node that was cut off and removed still accepted the token.
- **Cause.** A change waited only for the listed coordinators. A removed one leaves that list while its lease runs.
- **Fix.** A change waits for every node that has asked this leader, and for every removed one, whose lease an earlier leader may have given.
- **Test.** `MetadataLeaderTest`. It fails with the fix taken out.
- **Case.** `removed-node-keeps-its-lease` and `removed-node-accepts-a-revoked-token` hold, 1 run each.
- **Cost.** Once any coordinator has been removed, a change in the first 4 s of a metadata leader waits out those seconds.
