# F602. Four small faults of the clients

Three were leads of the tester of clients, and the last was read by another fixer. All are models. None has a case, and each test failed before its fix.

| What happened | Fix | Test |
| --- | --- | --- |
| A request had 10 s in all, so a large input never got through a slow link. | A body gets a second for each 64 KiB, up to the server's 30 s. A dead node is left that much later, if its health cannot tell. | `ClusterTest` |
| An approval's message could add lines of its own to the refusal of `approve`. | It is escaped. | `RareAnswersTest` |
| `test --record` gave a prepared workflow another time than its runbook had seen. | It takes `prepared_at`. | `RecordingTest` |
| With `c0.yaml` deleted, `up` gave a new coordinator the port of c1. | The first port is worked out from the node's number. | `ClusterDirectoryTest` |

## Other leads

- `FORKLINE_ADDRESS` beats `FORKLINE_DIR`. The manual now says so, and the tutorial unsets it.
- A `status` event for a change that keeps the status can be 15 s late. That is unchanged, and the manual now says so.
- `PendingWatches` knows a catalog by its revision, which can repeat after a lost majority. That is [F214](F214.md).
- Not followed: the adoption of a pending alert's preparation, and `forkline test` with jobs and MCP tools.
