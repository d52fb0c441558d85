# KA2: after a lost majority, a key pages again although a healthy shard knows it

**Found by** a model, with five coordinators and one shard's majority lost. It paged twice both when the key's holder was lost and when the key's own shard was.

**Cause.** A backup's shards agree on keys, and survivors do not. A shard that had no trace of a holder said that its write would never be applied.
A key's shard ignored a holder that it did not know.

**Fix.** After such a restore, neither silence is believed. A holder that cannot be found leaves a receipt of unknown age, so the rules for keys
from before an upgrade ask a person. A holder from before the restore tells its window with each report, and gets its key again. The restore's hold lets both happen before any new claim.

**Cost.** A workflow from before the restore that ends just as it is granted a key causes needless questions, for one window.

**Test.** `LostMajorityStoriesTest`.
