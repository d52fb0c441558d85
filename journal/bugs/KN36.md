# KN36: after the cluster's token was replaced at one stroke, a resend was put in doubt

It was left over from [F218](F218.md). It cost a doubt, and never a second write.

- **Cause.** The digest by which a resend is compared with its original is keyed by the cluster's token. Once no node had the old token, nobody could make that digest again.
- **Fix.** From format 5, each coordinator keeps the keys of its last four former tokens in the file `digest-keys`, and gives workers those too. A worker compares under the keys of all its coordinators, so one disk that survives is enough. A pool's worker uses [its pool's token](SI7.md) instead.
- **Not chosen.** A random key that coordinators pass to each other needs a protocol to agree on it. A key in the log would be in every backup, which could then test guesses at the secret.
- **Cost.** Whoever copies a whole data directory gets the key with the digests, as whoever had the token's file did.
- **Still open.** A pool's resend is in doubt if the pool is made anew, or it passes between an older worker and a newer one. Both came with the pool's own key. Comparing under a coordinator's key too would let that coordinator test guesses again. `alsoIfItsPoolIsMadeAnew` is expected to fail.
- **Test.** `ReplacedTokenTest`.
