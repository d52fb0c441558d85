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

## One waiter asks for its whole shard

Every waiter claimed its key once a second, and each claim and answer asked for a Raft round. A review counted 402 messages a second for
200 waiters on a key in doubt, and a doubt lasts until a person comes.

| Option | Why not, or why |
| --- | --- |
| Each waiter backs off | The cost still grows with the waiters, and a lost push costs the whole pause. |
| Log the waiters at the key's shard, and only push | It brings back the tombstones that the lock avoided, and a push can still be lost. |
| In each shard, one waiter asks and tells the others | Chosen at first. The cost depends on the shards alone: two messages a shard every 2 s. No message is new, so it works during an upgrade. |

A waiter joins its shard's queue only after an answer of its own. Otherwise a step with `on_doubt: continue` could carry on from a doubt that
was settled before it came. For the same reason, a reply is handed only to those who waited before the write was applied. In `SharedKeyTest`,
201 waiters cost exactly the rounds of one.

## Nobody asks twice

That still polled. Each key in doubt cost two messages every 2 s for each shard with a waiter, and three a second between the key's shard and its holder.
Each asked for a round. So a storm with a key for each of 1,000 services cost thousands of messages a second until a person came.

Polling had one job: to make up for a lost message, and for a leader that has lost its memory of who waits.

| Option | Why not, or why |
| --- | --- |
| Poll ever more slowly, up to a minute | The least code. But a page could then wait a minute after each failover, and the cost still grows with the keys. |
| Log the waiters at the key | A round for each claim. The news of a settled key can still be lost, so it needs receipts as well. |
| Have the node tell its leaders when a link or a leader changes | A full mailbox or a wrong belief about the leader also loses messages, and the node does not see those. |
| Number the messages between two leaders, repeat them until a receipt comes, and let each new leader greet every shard | Chosen (`13d617a`). In `SharedKeyTest`, 200 waiters cost no round in an hour. The rules about who may hold a key did not change. |

Three things that the repetition had been doing without our noticing had to be made explicit:

- A waiter that was cancelled or held just fell silent. Now it withdraws, and if it had been granted the key, the key's shard asks its holder once more.
- A claim that came between the end of a window and the end of the clocks' possible error was dropped. Now the key's shard keeps it until then.
- When a key passed from a holder in doubt to the next, nobody told the waiters that the doubt was over. Their next poll did.

Our first design gave a receipt at once. Reasoning showed a hole: two deposed leaders can each swallow the greeting of the other's successor, and the two
successors then never hear of each other. So a receipt waits for a round of the log, which a deposed leader cannot commit. A planted bug that leaves out
the greeting makes the simulator find a workflow that waits for ever.

The simulator then found an older fault. A holder reported a doubt that the same batch had already settled, so a waiter could carry on from a doubt that was never committed.
A report now leaves only if the write has not changed since.

Until a cluster has the second format, its leaders poll as the first release did.

## A backup must be a cut

A backup used to copy each shard at its own moment, and a check from outside found 6 of 60 keys
written twice after a restore. Both orders are unsafe.

| Copied first | The restored cluster |
| --- | --- |
| The key's shard | The key is open, and the holder has already forgotten its write. The grant is handed back, and the next claimant sends again. |
| The holder's shard | The holder's write is open, and the key has passed to another. Both may send. |

| Option | Why not, or why |
| --- | --- |
| Put a restored open key in doubt | It misses a key that was granted after its shard was copied, and the second order. A doubt would also have no write for `resolve` to settle. |
| Rebuild keys from the holders at restore | A step's record does not name its key, and a founder unpacks only its own shards. |
| Copy workflows first, and keys in a second pass | That is the second order, always. |
| Mark messages that are sent after a copy, as Chandy and Lamport do | Less waiting, but the mark must survive a change of leader, so it enters the log and the core. |
| Every shard stops hearing of keys, then each is copied and hears again | Chosen. What a copy has heard was sent before any copy was made, so the backup is a state that lost messages could have led to. The core and the stored format are unchanged. |

A pause lives in one leader's memory. So a copy counts only if its pause was still on afterwards, and
the same term can still commit; otherwise the backup starts again, for up to 30 s. A resume waits too,
since it carries committed steps into another shard. `model/backup.pml` checks the rule, and
`BackupOfKeysTest` forces both orders.

Shared writes wait during the pause, so a throwaway checkpoint first finds the leaders and flushes
their stores. A pause ends after 5 s if nobody asks for its copy, and 30 s after that at the latest.
With 24 shards, 3 coordinators and 25 keyed workflows a second on a busy machine, six backups took 0.34 to
0.55 s. The slowest workflow during each took 0.14 to 0.18 s, against 0.15 to 0.17 s just before it.
