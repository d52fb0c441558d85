# Q8. A held write took a shared key

Found by the tester of the operator's tools.

- **Showed.** A sharer of a doubt stayed in the key's queue through its hold, got the key, and kept another runbook from paging.
- **Cause.** Only a claimant without a doubt looked at holds.
- **Fix.** A claim names its runbook, and the key's shard grants nothing to one that is held. Giving the key back, as was first proposed, is unsafe: a repeat of the old grant could pass for a new one while another write has the key.
- **Test.** `LastingDoubtTest.aHeldSharerOfADoubtDoesNotGetItsKey`, which failed before. The original case holds.
- **Cost.** It needs format 3.
