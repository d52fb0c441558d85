# NW1: a helper's child went on after `sender_stopped`

- **Found by.** The tester of the workers' fixes, a model.
- **Showed.** An MCP server's helper had a session of its own, and exited with the server. Its child paged after an unforced `not_applied`.
- **Cause.** The fix of [FW6](FW6.md) first looked for helpers after the kill, when nothing led to that child any more.
- **Fix.** It looks before the kill too, and follows the session of every process that it has seen. Any kill now follows those as well.
- **Cost.** One more look through `/proc` for each failed call.
- **Test.** `StdioServersTest.norHasItWhileTheChildOfAHelperThatEndedWithItsServerRuns`.
