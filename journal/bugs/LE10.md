# LE10: a workflow that came after a resolve still got the doubt

Found by the tester of the others' leads, after `ResolvedOutputTest` had failed on two cores. With `on_doubt: continue`, 1 to 5 of 5,000 such workflows committed `null` for a shared write, and paged again.

- **Cause.** A resolve is answered once the sender's shard has committed it. The key's shard hears later, and until then it answered each claim with the last doubt that it had heard of. A late reply and `not_applied` had the same gap.
- **Fix.** The key's shard tells a claimant of a doubt only after an echo, sent after that claim, has come back from the sender's shard (`Echoes`). Mail keeps its order, so any earlier end of the doubt has arrived by then. The echo is a grant to a write that cannot exist, which the last release answers too.
- **Not chosen.** To delay the resolve's answer would cover neither a late reply nor a client that reads the sender's state. To take the holder's next report as the answer is wrong, since a new leader repeats reports unasked.
- **Test.** `SettledDoubtTest` holds back the holder's news. Six of its seven stories failed every time before.
- **Cost.** A sharer sees a doubt two commits later, and not while the sender's shard has no leader. Claims that come together share one echo.
