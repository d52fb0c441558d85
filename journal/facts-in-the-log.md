# The log holds facts, and the leader holds its tongue

## The problem

Promises 2, 3 and 4 all say one thing: nothing may be seen outside before it is durable. The usual
replicated state machine gets that by logging commands and deciding in `apply`, on every replica.
Here that is dear twice over. Each replica would parse outputs and evaluate CEL, and each step would
wait for a round of replication before the next could start. A round of Ratis costs milliseconds of
CPU, and the budget for a whole step is a third of one.

## Options

Only the third was built. The others were rejected by reasoning.

| Option | Why not, or why |
| --- | --- |
| Log commands, decide in `apply` | Three times the evaluation work. A new CEL version could replay an old log differently. History expiry would have to be the same on every replica, or they would disagree on whether an id is taken. |
| Log facts, but act only on committed state | Every transition needs a "proposed, not yet committed" twin, and each pair of twins is a race to think about. |
| Log facts, decide at once in memory, and delay only what is visible | One copy of the state and sequential logic. `Journal.then` is the single gate in front of answers, write releases, acknowledgements and key messages. |

## What followed

- Followers keep nothing on the heap and run no logic. The price is paid at failover, when the new
  leader reads its live workflows from the store.
- Reads never wait for replication. Their facts are lazy, and ride with the next batch that someone
  waits for.
- A `GET` waits for the next batch, empty if need be. That proves leadership with no ReadIndex and no
  lease, so the simulator covers it with the same code, and safe recovery has only appends to
  protect. It costs a round for a `GET` on an idle shard, and a shard whose majority has full disks
  answers 503 to reads too.

## A wrong first idea

A parked long poll was going to be answered when the batch that satisfied it committed. That batch
may have been cut before the poll arrived, and a newer leader may have shown more since. So a
watcher is released on the leader's own decision and then waits for a batch like any other answer.
