# KN36: after the cluster's token was replaced at one stroke, a resend was put in doubt

It was left over from [F218](F218.md). It cost a doubt, and never a second write.

- **Cause.** The digest by which a resend is compared with its original is keyed by the cluster's token. Once no node had the old token, nobody could make that digest again.
- **Fix.** From format 5, each coordinator keeps the keys of its last four former tokens in the file `digest-keys`, and gives workers those too. A worker compares under the keys of all its coordinators, so one disk that survives is enough. A pool's worker uses [its pool's token](SI7.md) instead.
- **Not chosen.** A random key that coordinators pass to each other needs a protocol to agree on it. A key in the log would be in every backup, which could then test guesses at the secret.
- **Cost.** Whoever copies a whole data directory gets the key with the digests, as whoever had the token's file did.
- **Still open.** A pool's resend is in doubt if the pool is made anew, or it passes between an older worker and a newer one. Both came with the pool's own key. `alsoIfItsPoolIsMadeAnew` is expected to fail.
- **Why no fix is possible.** The new pool's worker has only the secret, a token that a coordinator made, and what coordinators tell it. If it could compare from those, that coordinator could do the same for any guess at the secret, which is SI7. An older worker's digest has a coordinator's key, so a newer one cannot tell it from a guess's, and an older worker cannot make the newer digest. To resend without comparing could give one key to other bytes. The doubt is the only safe answer. A key that a worker kept on its own disk would help only where the same machine makes the resend, and was not built.
- **Test.** `ReplacedTokenTest`.
