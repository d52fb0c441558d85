# Timers across clocks

A shard's log holds times, and its next leader reads them on another clock. The cluster clock keeps any two within 0.4 s.

## How we knew

Fault runs on separate machines showed a 200 ms `wait` that ended 10 ms early, and later a `Retry-After` 15 ms early. We
mended each where it showed. That was the wrong depth: approvals, deadlines, a tool's deduplication window and a shared key's
window all had the same flaw, and the last two can double a write. The simulator had skewed clocks all along, by up to 1 s, but
its checks forgave exactly that much. So it could never have told us.

## Options

| Option | Verdict |
| --- | --- |
| State the limit in the docs | What we had. A key could be freed 0.4 s early, against "a key is kept for its whole window". |
| Log durations, and restart them at each new leader | Reasoned only. Flapping leaders would hold a `wait` for ever. |
| Add the skew to every timer | Reasoned only. Each `wait` would be 0.4 s longer, to guard against a rare event. |
| Add it to timers that an earlier leader may have set | Chosen: `Context.endOf`. A deduplication window is shortened instead, since there late is the unsafe side. |

A shared key is timed by the sender's shard and judged by the key's, so there the clocks always differ. Sharing it for 0.4 s more would
swallow a page that is due. So a claim in that interval gets no answer, and is granted when it is repeated, a second later.

The simulator's checks now allow no skew on the early side. With the allowance taken out of the leader, seed 145 fails on a deadline
and seed 151 on a shared key. Both are planted bugs now.

## Checking the 0.4 s

A review found, by reading, that nothing enforced the bound. A clock that was ahead lost 1 ms in 100 and went on deciding, so a lead of 5 s
freed keys early for eight minutes. It happens when a majority restarts with slow wall clocks while one node is cut off. Two more faults
turned up beside it. Of two survivors neither moved, so one that had been suspended stayed behind for good. And a one-way delay over 0.2 s made
every clock look ahead of its peers, so all of them lost 1%.

A beat gives only a lower bound on its sender's clock. That proves that we are behind, and can never prove that we are ahead.

| Option | Verdict |
| --- | --- |
| Stop leading when the beats say that we are ahead | Reasoned only. A slow network would stop every node at once. |
| Halt the process | Reasoned only. It needs a supervisor, or a person, for what is usually a fraction of a second. |
| Step the clock back | Reasoned only. Leases on tools' limits would last longer than their grantor believes. |
| Ask the peers, stand still, and lead nothing while far ahead | Chosen. An answer was read after the question left, so it is an upper bound, whatever the delay. Nothing is asked while the beats look right. |

In `ClusterClockTest`, a lead of 5 s is found in one round trip and gone in 5 s, and ten minutes of 0.6 s delays move no clock by a millisecond.
What remains is the network's own uncertainty: with over 50 ms each way, two clocks that drift apart can pass the bound unproved.

At first a clock jumped forward whenever it was 50 ms behind. On a starved machine, a `Retry-After` of 3 s then ended after 2.95 s. We take a jump for the cause,
though it was not traced: every jump cuts the timers that are open. A clock now jumps only from 0.2 s behind, as before, and otherwise gains 1 ms a second.

## Following the wall clocks

All coordinators have slept for two hours, or their time server has jumped by two hours. No node can tell which. To stay behind loses pages ([F415](bugs/F415.md)), and to go ahead repeats them.
So if a majority of all coordinators' wall clocks lie within 2 s of each other and over 2 s ahead, the time jumps to the earliest of them. A leader whose own wall clock has just jumped waits up to 0.5 s for the others' word.

| Question | Options | Chosen |
| --- | --- | --- |
| What tells a sleep? | Linux's boot-time clock, which misses a paused VM and needs a machine that sleeps to test. Or the wall clocks. | The wall clocks. A restart of all already trusts them. |
| How old is a record after a jump? | Take the sum of all jumps off the expiry's clock, which keeps every later record that much too long, for ever. Or keep each jump. | Each jump, up to 32. Nodes tell each other, since one that was down would delete its copy. |
| What if the clocks are then mended? | Go back, which makes each open window that much longer. Stand still, which stops every timer. Or keep a lead. | A lead. `started_at` leaves it out, by the field that a resume already uses, so that queries do not ask about the future. |

The first version dropped the lead at a restart of all, as any start had taken the wall clocks. A tester showed the result: a blip of 6 s, and a later restart, made a window of 10 s swallow pages for two hours.
The lead is now saved, told to peers, and put into backups. A start keeps only as much of it as jumps explain, since a lead over clocks that were wrongly slow would push the time ahead once they are mended.

A second find: a later sleep only shrank the lead, and moved no time. Each node now votes with its wall clock plus the kept lead.

Leaders' alarms run on the monotonic clock, so a `wait` would have slept through the jump. A leader with a timer now looks at the time once a second.
