# M12. One slow clock of three set the cluster's time

Found by the tester of the replicated core.

- **How it showed.** When the node with the slow clock booted last, workflows began an hour in the past.
- **Cause.** The 10 s of patience ran from the start of the process, and were over before a node had dialled its peers.
- **Fix.** They run from the first attempt to agree, and two clocks that disagree always wait them out.
- **Test.** `ClusterClockTest`. It fails with the fix taken out.
- **Case.** `slow-clock-late-boot` holds, 1 run of 15 rounds. At the old rate of 3 in 37, that alone would prove little.
