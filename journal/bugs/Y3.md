# Y3. An MCP tool's error under a 4xx repeated its write

- **Showed.** A tool acted and then raised an error, which its server sent under 400 or 404. The write failed and freed its key, or was retried.
- **Cause.** Only a 2xx was read for messages.
- **Fix.** An answer with the call's id is judged as under 200, however it is misshapen, and even under a `not_applied` status. A read still takes 401, 403 and 429 from the status, since those renew its token or slow it.
- **Test.** `McpCallsTest.norDoesTheStatusUnderWhichItComes`, whose 5 cases failed before.
