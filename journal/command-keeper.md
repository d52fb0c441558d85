# Who looks after a command when its worker dies

A killed worker broke its commands' pipes and left them with no time-out: see [SI1](bugs/SI1.md). Some process must outlive it. The last two options were built.

| Option | Why not, or why |
| --- | --- |
| Files for the output | `>/dev/stdout` empties one, nothing bounds it, and it keeps no time-out. |
| A shell as each command's parent | It would learn the exit code. But dash drops variables whose names it cannot use, and the program would no longer lead its session. |
| A JVM that starts every command | It would learn each exit code. But its own death would put every open write in doubt. |
| One JVM that only holds the pipes while the worker lives | `killall -9 java` took it with the worker, and SI1 was back. Each call waited for its answers, so a paused one held all up for 20 s. It took 38 MB. |
| **A shell for each program that only holds its pipes, and starts a JVM if it must** | No byte passes through it, so it can be killed and replaced at any time. Its command line names neither Java nor Forkline. The JVM shares the worker's code for killing and for MCP. |

The worker makes the pipes, and the keeper opens them through `/proc` before the program starts. At each change the worker writes a `Will` to the keeper's input. The pipe keeps that, so no answer is needed, and the end of that input is the worker's death.
If the worker dies before it has named the process, the JVM finds it by its pipes.

A keeper is not the parent, so it holds a pidfd to learn the exit code. What a failed program leaves is then killed, as the worker would have done.

What it cannot do:

- Before Linux 6.15, only a parent learns the code of a process that has been reaped. What such a program leaves is spared, since it may be a success's. Its doubt has no `sender_stopped`.
- Some process must survive. If a keeper is picked out and killed along with its worker, the pipes break. A container's end kills the commands too.
- If the worker's jars have been deleted by the time-out, the keeper still drains the pipes, but kills only a script's process group.
- Linux hides the pipes of a JVM that has file capabilities. Its commands are then not started.
