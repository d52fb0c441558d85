# W7. Small faults of the worker

Found by a review of the worker and the links between nodes.

- **Showed.** A proxy's login reached an error. A read failed at a 401 to a new token. Two `Retry-After` headers counted as none. An MCP result with a long name or 200 levels was dropped.
- **Cause.** No keyring knew the login, only a kept token counted as stale, the headers were joined, and the envelope counted against the limits.
- **Fix.** Each call's keyring remembers its proxy's login. Such a read is retried once on each worker. The longest pause counts. `McpJson` allows for the envelope.
- **Test.** `EchoedSecretsTest`, `TokensTest`, `UnusualRepliesTest` and `McpCallsTest`, which failed before. The original case holds.
