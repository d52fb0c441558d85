# FM1: following the manual after a lost site repeats a page

**Found by** a model that used the product as a new platform team would.

**Cause.** A poll that every replica had answered gave a bound, even if most of the answers were empty. And `restore` printed that it repeats no write, though later ids are free again.

**Fix.** [A lost majority](../lost-majority.md) waits for consent, and the cluster is then treated as restored.

**Test.** `EmptyMajorityTest` and `LostMajorityTest`.
