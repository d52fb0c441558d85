# F57. One fast clock later stopped every change of the catalog

Found by a tester of the operator's tools, a model. It came with [A11](A11.md)'s fix.

- **Showed.** A hold was asked of a node as it started, with a clock 30 days fast. 10,000 changes later every hold, release and revocation got 503.
- **Cause.** The node dated the command by its own wall clock. Once that entry was the oldest of a full audit trail, every new command looked older than all that is remembered.
- **Fix.** An entry from the future is no evidence, which also frees a catalog that has one. The metadata leader dates what it logs by the agreed time.
- **Test.** `MetadataLeaderTest`, two tests. Both fail with the fix taken out.
- **Case.** `one-wrong-clock-freezes-the-catalog.mjs` held at b2f26955, and so did its variant `all`. There the hold was still dated 30 days ahead, which is the cost below.
- **Cost.** While the leader has not agreed on the time either, the sender's date stands. A 503 there would keep an operator from holding writes before the shards resume.
