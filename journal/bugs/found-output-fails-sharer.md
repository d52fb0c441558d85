# A check's output failed a sharer that was waiting

A sharer read `steps.w[input.field]`. The check found an output without that field, which `resolve` would have refused, and the sharer failed aloud.

- **Cause.** The holder's leader tried the output with its own values, and with the sharers' runbooks alone.
- **Fix.** `SharerTrials` asks the key's shard where its waiters are, and those shards try the output. Just after a change of leader it asks every shard. A question that is lost counts as no find, and the search goes on.
- **Test.** `SettleTest.anOutputThatAWaitingSharerCannotUseIsNoFind`, and the planted `ask-no-sharer-about-a-find`.
