# Y15. Common MCP servers were refused

- **Showed.** A lost session under 400, a 307 for a trailing slash, `content: null` and `capabilities: {tools: []}` each failed a call. An empty `structuredContent` hid an error's text.
- **Cause.** The worker and the SDK held servers to the letter of the specification.
- **Fix.** A 400 that answers no call and speaks of the session is retried. The first request follows 307 and 308 within its origin. A result with nothing in it is `[]`, unless it has unknown members, as a task has. The SDK is shown only a greeting's version.
- **Test.** Four in `McpCallsTest`, which failed before.
