# KD4. A worker with an MCP server never exits when it hangs

- **Showed.** On real processes, the network thread of a pool's worker was stopped with `ptrace`. With an idle MCP server, the worker was still there after 120 s. With none it exited after 33 s.
- **Cause.** A program's pipes are read through a `FileChannel`, and the watchdog took each such read for a wait for a disk.
- **Fix.** The watchdog knows the threads that serve pipes by their name, and counts none of their channels' calls.
- **Test.** `StallWatchdogTest.soDoesOneBesideAThreadThatAwaitsAProgramsOutput`.
