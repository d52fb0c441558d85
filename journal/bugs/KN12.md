# KN12: stalls of over 5 s on starved cores

It cost time, and no right answer. **Four causes are mended, and a floor remains.**

- **Found by.** The fault runs' `NO_STALL` in CI, with stalls of 6 to 8 s. Most met a hand-over that timed out.
- **Trace.** We printed every message of a failover whose answers took 1 s each. It had taken 9.3 s.

| Cause | Fix | Test |
| --- | --- | --- |
| A round of votes timed out before its answers came, and threw them away. A candidate also took no entries until its round had ended. | `VoteRound` waits 2 s longer while nobody has refused, and ends with the candidacy. | `SlowAnswersTest#aCandidateStandsOnTheAnswerToItsFirstPreVote` |
| A leader stepped down after 0.75 s, with its followers' answers on their way. | It waits while their calls are open and their nodes are heard. | `SlowAnswersTest#anHeirLeadsAfterItsFirstCallForVotes` |
| Nothing kept two followers from standing at once. | `Rivalry`: one gives way for 1.5 s, once a term. | `SplitVoteGuardTest` |
| A heartbeat followed each slow answer at once, so the next entry waited for it. | The sender pauses for 83 ms after entries. | Only the timed test below |

- **Result.** That failover took 4.7 to 5.2 s in six runs. Beside a fault run and CI, 16 runs of `RandomFaultsTest` passed. Of the old build's 16 at the same time, two gave up on a hand-over, in terms 17 and 19.
- **The floor.** A failover is the silence, a pre-vote, a vote and two commits. So it passes 5 s once an answer takes about 1 s. `SlowAnswersTest#aFailoverTakesAtMostFiveSeconds` sits on that edge, and stays marked.
- **`RandomFaultsTest` can still be starved.** Eight cold JVMs on one core passed, with either build. Sixteen, beside CI, all failed to found their group in a minute. Each had under 4 s of CPU in that time, and a whole run needs 9 to 17 s.
- **What failed.** At first only the lesser of two rivals gave way, even if it had begun a whole answer earlier. That lost a second.
- **A later stall** of this kind was [a first lead](first-lead.md).
- **Not the cause here.** Threads that wait for a virtual thread's monitor: the longest wait that JFR recorded in a fault run on four cores was 0.3 s.
- **Cost.** A cut-off leader steps down up to a second later. A candidate that dies just after its pre-vote delays the next by 1.5 s.

## A pause beside a starved node

In `ShortRunTest`'s upgrade at bba3f4b1, c2 was paused for 3.7 s. c0 had been upgraded 5 s before, and called itself sick, since it waited 203 ms for each core. c1 and c2 still ran 76b0e516.
Both others missed c2 after 1.5 s. Its shards answered again between 2.9 and 4.4 s after the pause began, but for one that took 5.5 s. No answer was wrong.
Elections are not logged, so we cannot tell a split vote from a win by c0 and then a hand-over. It is not mended, and the test is unchanged, so it can still fail on cores that other work fills.

## With four syncs, and reserved CPU

[Measured again](../syncs-of-an-election.md#measured) beside two spinning processes a core, a kill takes up to 1.7 s with CPU reserved, and still up to 11.6 s without.
