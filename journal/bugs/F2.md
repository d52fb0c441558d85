# F2. A fraction in an MCP result became an integer

Found by the second tester of clients and connectors.

- **Showed.** A ratio of 0.94 was 0, and the page was skipped.
- **Cause.** `1.5e1` was read as a decimal, and written again as `15`.
- **Fix.** `McpJson` writes a fraction with its point.
- **Test.** `McpCallsTest`, which failed before. Its script holds.
- **Also.** `-0.0` still becomes `0.0`.
