# U1: a command ran with no arguments

A pool's worker was killed just after it had started a write's program. The program read an empty standard input, and acted with no filter.

The arguments went down a pipe from another thread, after the start. They are now in a file that is whole before the start, and deleted after it.
An MCP server needs no such care, since it ignores a line that is cut off. `CommandsTest.itsArgumentsAreWholeBeforeItStarts` checks it.
