# F25. A write with a secret in its body was never resent

Found by a tester of the fixes. It came with [W4](W4.md). **A part is open.**

- **Showed.** A page to a tool that deduplicates was in doubt after one 502, though its secret had never changed. After a first fix, it still was if its worker died or drained.
- **Cause.** No leader knows whether a secret has changed, so W4's fix resent no write whose `path`, `query`, `body` or `form` reads one.
- **Fix.** The log names the attempt that a resend must equal. That attempt's worker keeps a digest of the bytes, and tells it to every coordinator as it sends them. The resend goes to that worker while it takes calls, and otherwise to any, behind the digest. A worker sends the same bytes or nothing. An attempt whose worker has gone while its intent was committed is taken back unsent.
- **Why that reveals nothing.** The digest is keyed by the cluster's token, which no link carries, and stays in `Fingerprints`, which no leader can read. So it is in no log, backup or answer. Whoever has both a coordinator's memory and the token could test guesses, but could also order a worker to send the secret itself.
- **Test.** `SecretInBytesTest`, `FingerprintsTest` and `RotatedSecretTest`. The first's new stories fail with the fix taken out.
- **Case.** On a real cluster, 12 pages each completed with one body after both workers were killed, after one was drained, and after both were killed with a coordinator. With the secret changed first, all 12 were in doubt and none was resent. That is 1 run.
- **Cost.** A stored field and three messages of format 3, and up to 20,000 digests on each coordinator. Until an upgrade has ended, there is no such resend.
- **Open.** The write is still in doubt if its worker dies and the leader has no digest: the order was lost with the worker before it made the request, or the leader's node has restarted since. `WriteAsGivenTest` has a story of it that is marked as failing. For the first, each such write would have to wait for a leader's receipt of its digest. For the second, the digest would have to be on a disk beside its key. A file's age is no evidence, since two workers' files may differ.
