# UW1: `sender_stopped` while the write's daemon has yet to act

**Found by** the tester of the fixes in workers. A `not_applied` then needed no force, and the write took effect twice.

**Cause.** [The first fix](daemon-still-sends.md) looked for a script's daemons once, and for a stdio MCP server's not at all.

**Fix.** It looks again whenever those have gone. A server gets `FORKLINE_PROCESS`, which its daemons inherit. Sessions that were there before the call do not count by that mark.

**Test.** `StdioServersTest.norHasItWhileADaemonOfThatCallOrItsSuccessorRuns`, seen failing.

**Cost.** One more pass over the processes before each write of a server but its first.
