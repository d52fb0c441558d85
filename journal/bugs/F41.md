# F41. A late first try is made after the second was refused

Found by a tester of the fixes.

- **Showed.** A deletion waited in a paused coordinator behind a proxy. Its second try got 404. The tool was then created, and the first try deleted it.
- **Cause.** [A2](A2.md)'s note is logged only after a try that is accepted.
- **Open.** Logging that note after a refusal would make a third try answer 200, as a repeat. The log has to keep the refusal itself.
- **Test.** `LateCopiesTest.aDeletionThatWasRefusedDoesNotUndoALaterDefinition`, which is expected to fail.
