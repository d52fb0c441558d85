# KN36: after the cluster's token is replaced at one stroke, a resend is put in doubt

**Open.** It was left over from [F218](F218.md). It costs a doubt, and never a second write.

- **Cause.** The digest by which a resend is compared with its original is keyed by the cluster's token. Once no node has the old token, nobody can make that digest again.
- **Why it is not mended.** The key must be common to all coordinators, outlast a restart of all, and be in no backup, or a backup could test guesses at the secret. Only the token is all three today.
- **Design.** A random key that coordinators keep in a file of their own, outside the logs, and pass to those that join. That is stored and sent, so it needs a new format.
- **Test.** `RotatedSecretTest.itLeavesAfterTheClustersTokenIsReplacedAtOneStroke` is expected to fail. With that design, its stand-in leader must send the key.
