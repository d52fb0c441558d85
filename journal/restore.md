# After a restore, what the old cluster may have written is in doubt

## The problem

A restored cluster held every write, and told the operator to cancel what the old cluster had finished and then lift the hold.
A check from outside followed that procedure. The list that it names showed one namespace, so it was empty while 199 workflows
waited, and the next command, `release cluster`, frees them all. In another check, a restored workflow read a new culprit. It sent its old
`Idempotency-Key` with a new body, the tool answered about the old culprit, and the workflow paged about a service that nobody had scaled.

So there were three faults: one switch decided for every workflow, a key did not name its bytes, and the list hid the work.

## How a person decides

Only the last option was built. The others failed on paper.

| Option | Why not, or why |
| --- | --- |
| Cancel every open workflow at the restore | It is safe and simple, but it loses the pages of those that the old cluster never finished. |
| A new kind of waiting, with "go on" and "cancel" | It cannot say "the first write was made and the second was not". It also needs its own routes, bulk command, alert, and a way to show on those who share a key. |
| Put each such write in doubt | Chosen. It is what a doubt means: nobody knows whether the write took effect. `resolve`, its fencing by attempt, bulk previews, the console, the alert and shared keys all work already. |

A doubt for each write is slow for a `for_each` of 1,000. Our first thought was that "not applied" should clear the whole workflow,
since writes go in order. That is wrong: the old cluster read other values, so it may have skipped this write and made the next.
The person has to say that separately, with `send_rest`.

Four things differ from an ordinary doubt. `on_doubt: continue` does not apply, since it would drop a write without anyone looking. No
`on_doubt` notice is sent, or a restore would page once for every open workflow. A cancel ends it at once, unless an attempt was open in the backup.
And a notice in doubt is kept, on a workflow that may have ended, where an ordinary one is reported as lost.

A write goes into doubt when it would be released, so under the restore's hold it still shows as held. That keeps the first
release's procedure working, and it makes `release cluster` safe to run first, which is what lets new pages out.

## How the cluster knows what is from before

| Option | Why not, or why |
| --- | --- |
| Compare a workflow's start with the time of the restore | The new machines' clocks would decide whether a write is repeated. |
| Rewrite each shard's store during `restore` | Every founder must open and change RocksDB files alike, and ended workflows would need marks too. |
| The catalog holds an id of the restore, and what is safe carries that id | Chosen. A backup holds other ids or none, so backups of the first release and of restored clusters need no special case. A cluster that was never restored stores nothing new. |

The same id goes into every new `Idempotency-Key`. It mixes in the time, because one backup can be restored twice onto the same
machines, and the second cluster must not reuse the keys of the first. Only alerts are judged by a clock, since their start time is all that we have.

## A namespace that is deleted during a backup

The catalog is copied after the shards, so it could lack a namespace whose workflows were open in their checkpoints. Restored, those never wrote, since
nobody could decide for them, but they stayed for ever. A leader could cancel them as it loads, but would then have to settle doubts that only a person may settle.
So a backup takes its checkpoints again if a namespace was deleted meanwhile. The first release cannot delete one, so its backups are not affected.

## What stays open

An id or a shared key that was first used after the backup is free again. We could doubt every shared key for one window after a restore. Then no
new incident could page without a person, for as long as a day, just after an outage. A repeated page is better than a lost one, so new workflows write freely.

## How it is checked

`model/restore.pml` covers two restores in a row, and fails if a release decides, if a decision outlasts the next restore, or if a key is
reused. The simulator restores at random moments, but from a backup of that very moment, because its oracle follows one history. So it checks who
may release a write, and `RestoreTest` and the fault runs check a backup that the old cluster has left behind.
