# F25. A write with a secret in its body was never resent

Found by a tester of the fixes. It came with [W4](W4.md). **A part is open.**

- **Showed.** A page to a tool that deduplicates was in doubt after one 502, though its secret had never changed.
- **Cause.** No leader knows whether a secret has changed, so W4's fix resent no write whose `path`, `query`, `body` or `form` reads one.
- **Fix.** The log names the attempt that a resend must equal, and the resend goes to that attempt's worker. It kept a digest of the bytes, which never leaves it, and sends the same or nothing.
- **Test.** `SecretInBytesTest`, whose first story was the one marked as failing, and `RotatedSecretTest`, which fails without the worker's check. The finder's script and W4's case hold, 1 run of 1 each.
- **Cost.** A stored and a sent field of format 3. Until an upgrade has ended, there is no such resend.
- **Open.** If that worker dies or drains, the write is in doubt. Another worker would need evidence that passes through a coordinator. Workers share no key that coordinators lack, so a coordinator could run the same check on a guessed secret. A file's age is no evidence either, since two workers' files may differ. `WriteAsGivenTest` has a story of it that is marked as failing.
