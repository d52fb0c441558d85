# RP10: a server of the newest MCP revision could not be called

Found by a model that read the protocol's documents.

- **Showed.** Revision 2026-07-28 has no handshake. Over HTTP the step failed, and a command was retried until `retry_for` ended.
- **Fix.** A server that refuses `initialize` is asked for its tools (HTTP) or its revisions (standard input) in the new revision, and then called in it.
- **Not chosen.** To try the new revision first, as the protocol advises. The TypeScript SDK wraps a list as `{"result": [...]}` only for older clients, so a stored runbook's expressions would break the day its server learned the new one. Nor do we send a call first and repeat it after a header mismatch: no error proves that a write did nothing.
- **Cost.** The listing before each call is not kept.
- **Test.** `McpTest`, against that SDK's 2.6.0 with `legacy: 'reject'`, both ways.
