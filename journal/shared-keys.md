# A shared key is a lock, and its holder sends the write

## The problem

Workflows in different shards share a key, and one of them must send. A cancel must also stop further
attempts from the moment that it is answered.

## Options

Only the second was built.

| Option | Why not, or why |
| --- | --- |
| The key's shard sends the write for all who ask | A cancel becomes a transaction across two shards. The workflow must log its claim, withdraw it, and wait for the other shard before it answers. The key's shard needs a tombstone for each withdrawn claim, in case the claim arrives after its withdrawal. |
| The key's shard grants the key, and the holder's shard sends | Cancel, retries, holds and doubt are the very code that an unshared write uses. No claim is logged, and there are no tombstones: a grant that finds nobody waiting is handed back. |

The second costs two more rounds before a shared write leaves, and `resolve` through a sharer takes
a second hop.

## The trap

"Nobody is waiting, so hand the key back" is wrong if the write was applied and its receipt was lost.
The holder's shard therefore keeps the write, even after its workflow has ended, until the key's
shard has recorded the receipt. `model/keys.pml` with `BUG_FORGET_RECEIPT` shows the second page that
is sent otherwise.
