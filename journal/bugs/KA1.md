# KA1: after a lost majority, a sender that runs on passes for stopped

**Found by** a model that tested the consent on real processes. A write was open at a worker while two coordinators were wiped. Its doubt had `sender_stopped`,
`new_key` was accepted, and a tool that deduplicates had two open calls under two keys.

**Cause.** The restore forgot a write's senders, as is right for a backup, whose workers are gone.

**Fix.** A restore now says that it is in place. A logged sender then stays one until it reports or exits. Its success settles the write, since the log has its bytes.
Any other report only ends the sender: the log may lack later attempts. The manual's advice to hold the cluster first is gone.

An attempt that only the lost replicas logged has no sender to ask. Its doubt now has a sender until the longest life of an attempt has passed since the restore's date:
64 s to leave, the tool's time-out, and 60 s for a late reply. That is stored with the write, so lists and a key's sharers agree with the workflow.

**Cost.** For those minutes, `not_applied` needs force for every write from before the restore, in healthy shards too. Asking all workers about the write, rather than about an attempt, would
end the wait sooner. It was not built: it needs a new message, and a worker that is cut off would still need this bound.

**Beyond the bound.** A frozen worker, a command that cannot be killed, and a time-out that was raised by a change which was lost too.

**Test.** `LostMajorityStoriesTest`.
