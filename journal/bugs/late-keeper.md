# A killed worker's scripts ran on for 26 s past their time-out

- **Found by.** A tester, a model, with 64 commands on starved cores.
- **Cause.** Each [keeper](../command-keeper.md) started its JVM only at the time-out, and the script ran until that was up.
- **Fix.** The keeper's shell first stops the program's process group. If no JVM can start, it kills that group itself.
- **Left.** A child in a group of its own runs until the JVM is up.
- **Test.** The first two of `PipeKeeperTest`, which failed before. The run with 64 commands was not repeated.
- **Cost.** On idle cores a script can run up to 0.2 s longer.
