# Who looks after a command when its worker dies

A killed worker broke its commands' pipes and left them with no time-out: see [SI1](bugs/SI1.md). Some process must outlive it. Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Files for the output | `>/dev/stdout` empties one, nothing bounds it, and it keeps no time-out. |
| A shell script around each command | The kill of a whole tree would be written twice. It cannot tell when an MCP server has answered, and its relays can be killed, which was half of [SI5](bugs/SI5.md). |
| A JVM that starts every command | It would learn each exit code. But its own death would put every open write in doubt. |
| **A JVM that only holds the pipes while the worker lives** | No byte passes through it, so it can be killed and replaced at any time. It shares the worker's code for killing and for MCP. |

The worker makes the pipes, and the keeper opens them through `/proc` before the program starts. At each change the worker sends a `Will`, and waits for the answer, so a success is never reported while the keeper would still kill what it left.
If the worker dies before it has named the process, the keeper finds it by its pipes.

Six keepers in the tests each had about 60 MB resident, of which 38 MB was their own. A call now starts no `cat`, but waits for the keeper two or three times. Its time was not measured.

What it cannot do:

- It is not the parent, so it learns no exit code. What a program leaves after its worker's death is spared, as after a success.
- Killed together with its worker, it helps nothing. A container's end kills the commands too.
- Linux hides the pipes of a JVM that has file capabilities. Its commands are then not started.
