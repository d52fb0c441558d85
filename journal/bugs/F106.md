# F106. The restore drill blames writes that it has allowed itself

Found by a run of `forkline faults --partitions`. It is a mistake of the rig.

- **How it showed.** A restored cluster sent two later writes of a workflow that shared another's key, just after the drill's decisions. Both counted against `RESTORE_HOLDS_WRITES`.
- **Cause.** The drill resolves with `send_rest`, and for a sharer it noted only the key's holder as decided. Since [Q13-send-rest](Q13-send-rest.md), that word clears the sharer, as the manual says. The drill's requests are not recorded, so this rests on the code: only the workflow that is addressed is cleared.
- **Fix.** It notes the workflow that it addresses too.
- **Test.** `RestoreDrillTest`, written later. With the sharer left unnoted, its first test fails.
