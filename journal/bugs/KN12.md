# KN12: stalls of over 5 s on starved cores

**Open.** It costs time, and no right answer.

- **Found by.** The fault runs' `NO_STALL`, also in two runs of CI that shared their cores.
- **Trace.** In the logs of those runs, nodes report that a thread waited up to 1.1 s for a core. Of three bursts of stalls in the second, two met a hand-over that timed out and left its shard with no leader, and one of those began before its fault. In the third, a starved node took 2.8 s to call a paused peer silent. A later run stalled for 6 s as three hand-overs to a cold, starved node timed out. No log says which shard a stalled request was for.
- **Cause, as far as it is shown.** A failover is a pre-vote, a vote and two commits, one after another. With answers that take 1 s, it took 9.3 s: a follower learns how slow its peers are only from the pre-votes that it loses. Before [slow-answers](slow-answers.md), it never ended.
- **Not tried.** Timing peers for the whole node, so that a follower knows beforehand; and handing nothing over while all nodes are starved.
- **Test.** `SlowAnswersTest.aFailoverTakesAtMostFiveSeconds`, marked.
