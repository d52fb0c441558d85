# F53. At half its deadline, a queued write lost its token or place

Found by a tester of clients and connectors. It came with [F40](F40.md).

- **Showed.** In serial mode, a page that queued at a server's limit was never sent, though the server was idle for the last 5 s before the deadline.
- **Cause.** To stop waiting for guesses, the write left its queue and joined it again, whatever it had been waiting for.
- **Fix.** It asks once, and tells the gate until when it may wait for guesses.
- **Test.** `DeadlineTest.guessesHoldAWriteForATenthOfTheTimeThatIsLeftAtMostAndItKeepsItsTurn` and `CrowdedServerTest.butNotPastItsPatienceThoughAnotherWaitsBeforeIt`. They replace F40's two, and use the new interface, so they could not be run before the fix.
- **Case.** The finder's script holds for the token, 1 run of 1.
