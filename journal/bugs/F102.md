# F102. After a power cut, a quiet shard waits for a member that has left

A lead of the tester of the replicated core, a model. Another model followed it.

- **How it showed.** An election fell between the two entries of a change, and nothing was logged afterwards. After a restart of all, both members waited for `an answer from c` for good.
- **Cause.** Such a change counts as open until it is known to have committed, or a record follows it. A restart forgets what has committed.
- **Fix.** A leader whose log ends that way appends a record as soon as it is ready. Its part number belongs to no entry, so every release skips it.
- **Test.** `MoveElectionTest.aQuietGroupDoesNotWaitForAMemberThatLeftAcrossAnElection`. Without the fix, and with a pause in place of its wait for that record, it failed as above.
- **Case.** It has none.
- **Cost.** A new leader reads its log's headers once.
- **On the way.** Taking the metadata's word that the member has left was dropped. A node's copy may be seconds behind a move, and here that would err on the unsafe side.
