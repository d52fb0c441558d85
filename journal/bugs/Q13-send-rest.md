# Q13-send-rest. `send_rest` did nothing for a workflow that shares a key

Found by the tester of the operator's tools.

- **Showed.** The command succeeded, and the next write asked again.
- **Cause.** Only a key's holder was cleared.
- **Fix.** The sharer is cleared once its doubt has been settled, and since [F87](F87.md) only by a word that was accepted.
- **Test.** `LastingDoubtTest.aSharerThatIsToldToSendTheRestAsksNoMore`. It failed before. The original case was not run.
- **Cost.** If its leader changes in between, the next write asks again.
