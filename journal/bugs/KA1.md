# KA1: after a lost majority, a sender that runs on passes for stopped

**Found by** a model that tested the consent on real processes. A write was open at a worker while two coordinators were wiped. Its doubt had `sender_stopped`,
`new_key` was accepted, and a tool that deduplicates had two open calls under two keys.

**Cause.** The restore forgot a write's senders, as is right for a backup, whose workers are gone.

**Fix.** A restore now says that it is in place. A logged sender then stays one until it reports or exits. Its success settles the write, since the log has its bytes.
Any other report only ends the sender: the log may lack later attempts. The manual's advice to hold the cluster first is gone.

**Still open.** An attempt that only the lost replicas logged has no sender to ask. A wait of the longest time that an attempt can take would be true, but would hold
back every resolve for minutes, in an emergency. The cure is to ask all workers about the write rather than about an attempt.

**Test.** `LostMajorityStoriesTest`.
