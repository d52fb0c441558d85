# F88. `forkline resolve --applied` refused the tool's true reply

Found by a tester of the clients, a model. [B1](B1.md)'s fix caused it.

- **Showed.** A later step had `results.exists(r, has(r.error))`. The real reply, with no `error`, was refused. Adding the field sent a false alarm, and `--output null` failed the workflow.
- **Cause.** What a loop only looks for counted as needed. And the command had no way to insist on any output but `null`, though the list of what is read can only be advice.
- **Fix.** `--force` insists, for one workflow or many. `has()` and optional selections on a loop's variable or an `item` are no longer asked for.
- **Test.** `NeededPartsTest`, three of whose cases failed before, and `ClientCommandsTest`.
- **Case.** It holds, 1 run of 1.
- **Cost.** `has(steps.wake.error)` outside a loop is still asked for, as in the last release, since leaving it out can also hide that a write happened. A reply without it needs `--force`.
