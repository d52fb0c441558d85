# F25. A write with a secret in its body was never resent

Found by a tester of the fixes. It came with [W4](W4.md).

- **Showed.** A page to a tool that deduplicates was in doubt after one 502, though its secret had never changed. After a first fix, it still was if its worker died or drained.
- **Cause.** No leader knows whether a secret has changed, so W4's fix resent no write whose `path`, `query`, `body` or `form` reads one.
- **Fix.** The log names the attempt that a resend must equal. That attempt's worker keeps a digest of the bytes, and tells it to every coordinator as it sends them. The resend goes to that worker while it takes calls, and otherwise to any, behind the digest. A worker sends the same bytes or nothing. An attempt whose worker has gone while its intent was committed is taken back unsent.
- **Why that reveals nothing.** The digest is keyed by the cluster's token, which no link carries, and stays in `Fingerprints`, which no leader can read. So it is in no log, backup or answer. Whoever has both a coordinator's memory and the token could test guesses, but could also order a worker to send the secret itself.
- **Second fix.** Three gaps still left a leader with no digest.
  - *The order was lost with its worker.* An original now leaves only on a `GoAhead` from the node that ordered it, which that node gives in return for the digest. If it loses the worker first, it recalls the order, and then never gives one. So a recalled attempt is certainly unsent, and the write begins anew, with whatever secret the next worker has.
  - *The coordinators had restarted.* A worker tells the digest again with each resend, and tells those of its open writes to a coordinator that links.
  - *Only other coordinators knew it.* A node that lacks a digest asks its peers.
- **Test.** `SecretInBytesTest`, `WriteAsGivenTest`, `FingerprintsTest` and `RotatedSecretTest`. With the first fix taken out in a copy, `FingerprintsTest` failed both without the keeping of a digest and without its `Compare`. Five of the six in `RotatedSecretTest` failed without the worker's check, and the sixth without its use of `Compare`. With parts of the second fix taken out, nine tests failed, some in each of the four classes.
- **Case.** On a real cluster, 12 pages each completed with one body after both workers were killed, after one was drained, and after both were killed with a coordinator. With the secret changed first, all 12 were in doubt and none was resent. The three gaps put 12, 24 and 15 of 24 pages in doubt before the second fix, and none after. With the secret changing every 0.1 s while nodes were frozen and killed, 37 of 1,597 pages were in doubt, and none was sent twice. Each is 1 run.
- **Cost.** A stored field, four messages and a question of format 3, and up to 20,000 digests on each coordinator. Until an upgrade has ended, there is no such resend. Each such write waits one round trip to its leader. If the leader is lost within that, the write waits out its 4 s and is ordered again. A doubt for want of a digest now always takes 10 s, even if the worker has exited.
- **Left open by that.** The write was still in doubt in two cases. In one, its order is lost with the worker, and its shard changes leader before the old one has recalled it. The new leader cannot tell that no go-ahead was given, unless each is logged first, at a second commit for every such write. In the other, the worker is gone and then all coordinators are down at once, as in any restart of a lone one. For that the digest would have to be on a disk beside its key. A file's age is no evidence, since two workers' files may differ.
- **Third fix: a clean rolling restart.** A tester held such a resend and restarted the coordinators, then the workers: 8 of 8 were in doubt. A worker told a new link only the digests of its open calls. The other order lost them too, since a coordinator asked its peers only when a resend was due. Now a worker also tells those of its writes that did not succeed, and a coordinator that starts copies each peer's. Neither replaces or pushes out a digest that the node has. Telling them in a drain was not chosen: it would not help if the worker were then killed.
  - *Test.* Three in `FingerprintsTest` and one in `RotatedSecretTest`. All four failed with the fix taken out.
  - *Case.* In each order, 8 of 8 held pages were in doubt before, and 8 of 8 completed with one body after. Each is 1 run, and the later two held the resends longer.
  - *Cost.* A message and a question of format 3, each of up to 20,000 digests, when a link opens or a coordinator starts.
- **Fourth fix: log it.** Each fix so far had added a way to carry a digest from memory to memory, and each left a gap. The leader now logs the digest, and gives the go-ahead once that is committed. `Fingerprints`, both questions between coordinators, the recall, and the workers' retelling are deleted.
  - *What a log proves.* A write's state says that its original's digest is awaited, or known. Awaited proves that no leader gave the go-ahead, so a leader that loses the worker, or inherits the attempt, takes it back unsent. Known lets any worker resend. An absent field proves nothing, since format 3 logged neither.
  - *Why it may be on a disk now.* Its key is in no backup and no data directory: see [workers' trust](../worker-trust.md). Whoever has a coordinator's disk and its token could test guesses, but could also order a worker to send the secret.
  - *Cost.* One more commit before each such write leaves.
  - *A wrong guess.* Until an upgrade has ended the digest cannot be logged, and at first it stayed with its leader alone. A rolling upgrade from 467f7b0b under load, in which every page was refused twice, then put 3 of 2,879 in doubt. So until format 4 each coordinator keeps what workers tell it, in `UnloggedDigests`, and asks no peer. A doubt remains if a coordinator restarts after the write's worker was upgraded, and that worker then goes before the resend.
  - *Test.* `SecretInBytesTest`, `RotatedSecretTest`, and `WorkerTokenTest`, which kills the only coordinator and the only worker in mid-write.
