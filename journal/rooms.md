# Bounding the bytes on a call's way

## The problem

The first release counted calls and workflows, but not bytes. A leader started every read that it could, a worker read every reply that came, and a
link was one queue that closed at 256 MiB. Two hundred workflows of three 4 MB reads killed the workers or closed their links, and so put a
neighbour's writes in doubt. One `for_each` of 1,000 reads of 1 MB made 9,000 calls before it failed for its size.

A hundred steps of 1,000 small reads made 190,000 calls. All 100,000 were ordered at once. The leader gives a read up as soon as its worker is lost or its shard
moves, and a machine with full cores causes both. With rooms alone the count followed the machine: 100,018 on eight quiet cores, and 113,191 and 149,860 on four shared ones, where the second run's logs show
coordinators that fell silent and gave shards away. So the repeats were a symptom of overload, and not of size. With the [pace](bulk-pace.md), every run has made 100,000 to 100,002.
I could not trace the release's own repeats: on four quiet cores it made exactly 100,000 too, though its neighbour's p99 was 23 s.

## Who waits, when nobody knows a reply's size

Only the chosen option was built. The others were rejected by reasoning.

| Option | Why it was, or was not, chosen |
| --- | --- |
| Reserve 4 MiB for every call | A 2 GiB heap would allow 128 open calls. The peak needs thousands. |
| Reserve what the step usually brings, and have the worker drop a larger reply | The first wave of any new step is then made twice, and so is every wave after a tool's replies grow. |
| The worker reports a size, and the leader fetches or forgets each result | It knows most, but adds a round to the commit rule's protocol. It still has to drop early results, or they fill the worker and block the reply that is due. |
| Stop reading the link's socket | Heartbeats and other namespaces stop too. |
| Each stage has a room, and a link offers a large message before it sends it (chosen) | The leader's protocol gains one message. Reserving the usual size remains, but only to avoid starting calls that would wait. 600 reads made 600 to 648 calls. |

The same class, `Room`, serves every stage. Its rule is that of a network switch's shared buffer: a queue may grow while it is small beside the free space. It needs no
list of active namespaces and no weights, and a newcomer always finds room.

## No deadlock

A reply of unknown length grows, and so does a wide step. A room that is full of halves never empties. So one portion in each line may overdraw until it is done, and all
the calls of a step share one portion. Early results never overdraw. They are dropped instead, since they wait for something that the room does not control.

The simulator gives some seeds rooms of 40 to 2,000 bytes. It found two livelocks in my first version, the first in 12 of 8,753 seeds. In one, an item that was queued at its tool's gate gave back the room that had
just been granted for the next item. In the other, the room was given back before the step's move, which the leader had begun to put off.

## What I got wrong

- **Replies were served in the order in which they first asked for room,** which is random. A workflow's three results then came far apart, and leaders held half of all results. They are now served in the order of their calls.
- **A worker's room was a twelfth of its heap.** That only made a longer queue, which each young collection copied: 34 pauses of 100 to 373 ms in one run. At 48 MiB none passed 91 ms.
- **Early results could fill a line's whole share.** A workflow that waits for hours at a write in doubt would have left reads in their turn to go one at a time. They now leave a quarter.
- **A worker had one line for a step,** so one slow coordinator held up the replies for the others.
- **Lanes reorder orders,** and a worker refuses a read that is older than one it has forgotten. A large order would have been refused for ever on a busy shard. It now skips that check, which is safe because an offer cannot be doubled.
- **A question about a write would overtake the write,** and so make the worker promise never to send it. The coordinator answers for the worker while the order waits.
- **A step skipped the calls that it had no room to start,** even one that a new leader had adopted. Its record then gave a later turn than the real one. The simulator found that in 4 of 100,000 seeds.

## What remains

When a burst of large reads takes longer than `fresh_for` to get through, the early ones are too old at their turns, and are made again. That gave 1.3 to 1.5 times the calls
in runs of 90 to 130 s. Counting an unknown early read as 4 MiB would stop it, but would take the early reads from every ordinary cold start.

Bytes that the kernel has already taken for a link cannot be overtaken. Java cannot set `TCP_NOTSENT_LOWAT`, so on a slow link a heartbeat waits for up to one send buffer.
