# W4. A resend after a secret's rotation had other bytes

Found by a review of the worker and the links between nodes.

- **Showed.** One key came with two bodies, and paged twice.
- **Cause.** Each attempt reads the secrets of its moment.
- **Fix.** A write whose `path`, `query`, `body` or `form` reads a secret is not resent after an unknown outcome. A hash of the bytes would be missing when the worker has died, and would let coordinators guess at secrets.
- **Test.** `RedefinedWriteTest.duringAnUpgradeAWriteIsResentOnlyIfNoSecretCanChangeItsBytes`, which failed before. The original case holds.
- **Cost.** That narrowed the resend, which [F25](F25.md) has mostly undone.
