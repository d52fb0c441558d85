# F25. A write with a secret in its body is never resent

Found by a tester of the fixes. It came with [W4](W4.md). **It is open.**

- **Showed.** A page to a tool that deduplicates was in doubt after one 502, though its secret had never changed. The finder's script still shows it.
- **Cause.** A write whose `path`, `query`, `body` or `form` reads a secret is not resent, since a rotation would change its bytes. [Tools](../../docs/tools.md) says so.
- **Test.** `WriteAsGivenTest.aWriteWhoseSecretHasNotChangedIsResentToAToolThatDeduplicates` is marked as failing. `RedefinedWriteTest` asserts today's rule, and would change with a fix.
- **Why it is open.** It is the price of W4's fix: a person is asked, and no write is repeated. A leader does not know whether the secret has changed.
