# C4. Queued reads went to the old url

Found by a review of the decision core.

- **Showed.** 19 calls went to a dead address after it was mended, each for a whole time-out.
- **Cause.** A call kept its ticket under its old name, and was sent when that was granted.
- **Fix.** `Reads.maySend` checks the definition, and a renamed step's old calls leave the queue.
- **Test.** `CurrentDefinitionTest`, which failed before. The original case holds.
- **Cost.** The mended calls queue anew. They keep their rank, which goes by their workflow's age.
