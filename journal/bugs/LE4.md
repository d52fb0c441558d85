# LE4. `restore` accepted a token that the old cluster had

Found by the tester who followed the others' leads.

- **How it showed.** A backup from the middle of a change of token could be restored with the file's second token, whose holders were then root in the new cluster.
- **Cause.** The manifest had a hash of the presented token only.
- **Fix.** The same text field now holds a hash of each accepted token.
- **Test.** `ManifestTest`.
- **Cost.** An earlier release still restores such a backup, but recognises neither token. Backups with one token are unchanged.
