# OT1. Both replicas of a pair went on alone, and the stale one erased workflows

Found by the tester of the fix of [OP3](OP3.md), which caused it. No release had it.

- **How it showed.** All three holders of a shard were removed, one of them dead. The other two were cut off from each other for 12 s. Afterwards 72 completed workflows got 404, and paged again.
- **Cause.** A replica went on alone if its partner was removed and silent. That held on both sides of the cut, and the isolated one still had its lease. It later sent its log to the new members.
- **Fix.** The metadata group must commit that the partner is written off, and then refuses that one the same. So nothing goes on alone by itself before format 5, and the metadata group never does.
- **Further guards.** Even on `recover`, a replica does not go on alone if a holder has entries of a later term. A lone leader that the topology does not name changes no members, and is deleted.
- **Not chosen.** Barring only a replica that is removed itself. A removal can come later, or be undone.
- **Tests.** `MoverTest#aReplicaThatGoesOnAloneHasFirstBarredItsPartnerFromThat`, `PairTest#notIfTheOtherHasDoneSoFirst`, `StrayReplicasTest#oneThatOnlyLeadsItselfIsDeleted`.
- **Cost.** Up to one lease, 4 s, before such a shard goes on. During an upgrade it needs `recover`.
