# Leaders by load

**Problem.** At 1.5 times peak, one coordinator of six fell sick nine times and refused work, while the six used 27 of 48 cores. By our reading, it gave shards away only once its work was 100 ms late, and took them all back after each trial.

| Option | Verdict |
| --- | --- |
| Weights in the topology | Reasoned only. It is a stored change for what varies by the second. |
| Each node compares how full it is with the peers' vitals, which it has anyway | Chosen (c560f3be) |

`LeadLoad` has the rule. A shard moves, or comes back, only if that leaves the fuller of the two nodes less full. The same estimate judges both ways, so a move is not undone by itself.

[A later entry](passing-shards-on.md) shows it on real processes. The first run confined a coordinator to one core at 600 workflows a second, but its ten shared cores were overloaded from the start, so no peer had room. All 78,396 workflows were right.
That run showed another cause of the same flapping. An overloaded node's lease on the metadata lapses, it takes that for sickness, and it gives all its shards to peers that are just as full. That happened 11 times in 40 s; that entry has the cure.
