# Y4. Ratis overwrote a vote that it had given

Found by reading Ratis's later fixes (RATIS-2761), and shown on our `Engine`.

- **Showed.** A rival asked for a vote while the replica wrote its own. It voted for the rival in term 2, and `raft-meta` then said term 1, voted for itself: 2 of 14 votes. Four more failed on the file.
- **Cause.** An election locks an adapter of the division, and all else locks the division. So two threads changed the term and wrote the file at once.
- **Fix.** `ElectionLock` stands between each election and its adapter. The three calls that change the term, the vote or the role take the division's lock, and do nothing if that election has ended. This also stops an election that has ended from taking the lead for its successor, which Ratis's own fix leaves open.
- **Not chosen.** No release has the fix. A lock around the file alone would leave the term and the vote in memory torn. Our own copy of Ratis's class would depend on the order of the class path.
- **How it gets there.** Ratis makes and starts an election in one statement. The first thing that its thread does is to start a timer for the metrics, so that timer is ours.
- **Test.** `VoteDuringCandidacyTest`, which failed before.
