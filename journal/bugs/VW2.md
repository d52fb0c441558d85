# VW2: a read that hung in another user's process never timed out

Found by the tester of clients and connectors.

- **Showed.** A pool's script ran a hung query as another user, as `sudo` would. Its optional step never ended, the page after it never left, and the worker did not drain.
- **Cause.** A call reports only once all that it started has gone, and the worker may not kill that process. Only a write needs that wait.
- **Fix.** A read, also of an MCP server, waits half a second. The killing goes on beside it.
- **Test.** `UnkillableReadTest`, seen failing. It needs root.
- **What failed.** With a wait of 3 s the test passed, but the case did not: the leader gave each attempt up as lost after 2 s, and retried it for ever at no charge.
- **Cost.** Each retry can leave one more such process, beyond the command's `at_once`.
