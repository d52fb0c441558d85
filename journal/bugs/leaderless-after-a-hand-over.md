# A coordinator had no lease for 6 s after the metadata group's hand-over

It cost time, and no right answer.

- **Found by.** `ShortRunTest`'s `NO_STALL` in CI at 6f4b19f5, beside other work. Nine submissions took 5.2 to 6.1 s. It is the same test and kill as [the first lead](first-lead.md), with another trace.
- **Trace.** `c1`, which had led the metadata group, fell sick at second 24.04. `c2` sent a `Sync` at 24.13, and had the group's lead when `c0` was killed at 24.83. No other term began. `c2`'s lease ran out at about 28.2, while `c1` kept its own. The `Sync` timed out at 34.13, and 0.16 s later `c2` was well. So the leader answered `c1` for 10 s, and not its own node.
- **Cause.** The leader kept one waiting `Sync` for each node, and forgot the one before without an answer. But a try that its asker has given up can arrive after the next. The retry timer and the news of a leader send theirs on two threads, and a mended link delivers what a detour has overtaken. The live try then waited out its 10 s, and a lease lasts 4 s. Tries are not logged, so the trace does not show their order. We found no other way for a working leader to leave a `Sync` open. In 500 new JVMs on busy cores, each of which claimed a group at a random moment while it asked for its leader, the try that was given up came last 3 times.
- **Fix.** The leader keeps every `Sync` that is still awaited, and answers them all.
- **Test.** `MetadataLeaderTest.aNodeIsAnsweredThough…`, once for each way. Both fail without the fix.
- **Cost.** None. A metadata leader of an earlier release has the bug until it is upgraded.
- **Wrong guesses.** We blamed elections, because the time-out's message said "It has no leader". That was the reason of an earlier try. We also blamed five hand-overs to the dead `c0`. Their failures are logged 2 s late: they began while `c0` lived, and their shards had leaders 1.3 s after the kill.
