# Z9. A restore brought revoked tokens back

- **Showed.** A token that was revoked after a backup worked again in the restored cluster, from its first answer on. The manual only said to revoke it again.
- **Cause.** A backup cannot know what followed it, and its tokens were believed as they stood. Writes already waited for a person for that reason.
- **Fix.** The restore marks each token. A marked one gets 503, and opens no worker's link. `token keep` clears the marks, and `token drop` revokes the marked. The cluster's hold cannot be released while any is marked.
- **Rulings.** The mark is on each token, not on the cluster. So one made after the restore works at once and survives a drop, a single one can be revoked before the rest are kept, and a backup of a restored cluster marks all again. A backup with no token leaves nothing to decide, so its release is not refused.
- **Not chosen.** Dropping them all: every client and worker would need a new secret in the middle of a disaster. 401 for a marked token: clients would give up on one that is about to be kept.
- **Test.** `RestoredTokensTest`, and `RestoreTest` on real clusters.
