# CL7-cli. The command line lost parts of its result in silence

Found by the tester of clients and connectors, as c and d of CL7.

- **Showed.** `forkline pool create p >/dev/full` exited with 0, and the token was gone. `get --json` printed `?` for half of a character.
- **Cause.** Java's standard output swallows errors, and replaces what it cannot encode.
- **Fix.** `StandardOutput` looks for an error before any command exits. `Terminal` escapes a lone surrogate as JSON does.
- **Not chosen.** Failing on a closed pipe too. That would break `forkline list | head` under `pipefail`.
- **Cost.** None.
- **Test.** `OutputTest`.
