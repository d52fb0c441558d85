# M8. A sick leader keeps a shard while a replica is on its way

Found by the tester of the replicated core, a model.

- **How it showed.** Ten quick workflows took over 30 s, though their leader said that it gave its shards away.
- **Cause.** `Mover` did nothing for a group with an open step, and Ratis refuses a hand-over while a newcomer catches up.
- **Fix.** A leader that must go hands over during that step too, and gives the newcomer up for it. A move with another aim calls the open one off, so a newcomer that is always busy can be removed.
- **Test.** Three stories of `ChangeNeedsAMajorityTest`, which failed without their fixes, and `MoverTest`: it failed with the fix taken out.
- **Case.** `replicas/sick-leader-keeps-a-moving-shard.mjs` held. Ten workflows took 3.5 s.
- **Cost.** The next leader starts a snapshot's transfer again.
- **On the way.** At first a change that was called off could still take its steps after the next had been reported as done. A story showed it, and `Steps` now runs one change at a time.
