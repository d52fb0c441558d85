# A group whose answers were slow never got a leader

Found by a developer, from `RandomFaultsTest`'s failures in CI on starved cores: seeds 101 and 105 had no lasting leader for a minute after their last fault, and seed 100 went through 34 terms before its first.

- **Cause.** Three waits were fixed at about one election time-out, however long answers took: a pre-vote, a leader's wait for its majority, and the polls of recovery and of a change of members. The time-out grew only with leaderless terms, but a pre-vote that times out raises no term, and a known leader reset it.
- **Fix.** Each group times its peers' answers. The time-out's upper end is at least three times a majority's, and a poll waits twice as long as its slowest member takes, up to 2 s. A peer's quicker answer of the last two counts, so one pause changes nothing, and one that fails counts as none.
- **Test.** `SlowAnswersTest` delays every answer by three time-outs. Without the fix, neither of its groups commits in a minute.
- **Cost.** While a majority takes over 250 ms to answer, a split vote and a cut-off leader last longer. A slow member can hold a poll up for 2 s, where it was 0.5 s.
- **How far it goes.** Eight of `RandomFaultsTest`'s runs with the fix and eight without shared one core, at a load average of 280. Without it 7 failed, and those that were read had never ended their first poll. With it 5 still gave up waiting for their first leader, though their polls had ended. So that test can still be starved, and the failures in CI are not proved to be this bug alone.
