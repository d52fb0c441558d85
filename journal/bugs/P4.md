# P4. Priority held only within one coordinator

Found by the promises checker.

- **Showed.** 18 low calls started while high ones waited.
- **Cause.** Places were divided by the length of each node's queue.
- **Fix.** Reports count the queued calls of each rank, and `Shares` serves one rank after another.
- **Test.** `PriorityTest.oneNodesHighCallsPassTheOtherNodesBacklogs`. Without the ranks it fails for places; its case for tokens passes either way. The original case holds.
- **Cost.** Format 3. At a server's declared limit, which namespaces share, ranks still count only within a node.
