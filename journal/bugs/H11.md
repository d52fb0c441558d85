# H11. A hung token server held back calls whose token was good

Found by the tester of connectors.

- **Showed.** A page was 45 s late or lost, and reads failed.
- **Cause.** Each call waited for the renewal for half of its tool's time-out.
- **Fix.** A read uses the old token at once, and a write waits a second at most. A failed renewal is not tried again for 5 s. A write's `timeout` now runs only once it has left.
- **Test.** `TokensTest`, which timed out before. The original case holds.
