# FW1: an MCP write ran on after its doubt had `sender_stopped`

- **Found by.** The tester of the fixes of writes, a model.
- **Showed.** A server kept a shell from its first call, handed it a second write, and answered with an error or not at all. The shell was spared, and paged after a person had had the write sent again.
- **Cause.** The first fix of [SI3](SI3.md). I had guessed that a server which answers has finished, and that a process which has lost its parent is a service. Neither need be so.
- **Fix.** Any unknown write kills all of the server's session, and each child whose input is neither a file, `/dev/null` nor inherited. Only a service in a session of its own is spared.
- **Test.** `StdioServersTest.anUnknownWriteAlsoEndsTheOlderProcessesThatMayBeMakingIt`.
- **Cost.** That killed a service that was started without `setsid`. [FW6](FW6.md) replaced the kill by a doubt without `sender_stopped`.
