# OT1. Both replicas of a pair went on alone, and the stale one erased workflows

Found by the tester of the fix of [OP3](OP3.md), which caused it. No release had it.

- **How it showed.** All three holders of a shard were removed, one of them dead. The other two were cut off from each other for 12 s. Afterwards 72 completed workflows got 404, and paged again.
- **Cause.** A replica went on alone if its partner was removed and silent. That held on both sides of the cut, and the isolated one still had its lease. It later sent its log to the new members.
- **Fix.** A replica goes on alone only by `recover`. At first the metadata group chose which of the two might, which lost data in another way: see [ND1](ND1.md).
- **Further guards.** Even on `recover`, a replica does not go on alone if a holder has entries of a later term, or is silent. The second half was missing at first, and failed its test in 2 of 3 runs on busy cores. A lone leader that the topology does not name changes no members, and is deleted.
- **Not chosen.** Barring only a replica that is removed itself. A removal can come later, or be undone.
- **Tests.** `PairTest#notIfTheOtherHasDoneSoFirst`, `StrayReplicasTest#oneThatOnlyLeadsItselfIsDeleted`.
- **Cost.** Such a shard waits for a person.
