# F8. A poll ended on a reply from before its last round

Found by the second tester of the core.

- **Showed.** After a failover, an old "healthy" was committed after a newer "unhealthy", and the write behind it was sent.
- **Cause.** A new leader counted rounds from 0, and adopted a slow worker's call under a later round's name.
- **Fix.** Rounds are logged ([K3](K3.md)), and in any format a round takes only calls from after the round before it.
- **Test.** `PollRoundsTest.noRoundTakesAReplyFromBeforeTheLastOneWasAnswered`. The original case holds.
- **Cost.** None known.
