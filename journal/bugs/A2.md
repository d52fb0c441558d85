# A2. A late copy of a command undid a newer one

Found by a review of that code, by a model.

- **How it showed.** A `release` waited in a paused coordinator, was repeated elsewhere, and on waking lifted a newer hold.
- **Cause.** Each HTTP request got a new command id.
- **Fix.** All tries carry one `Forkline-Request` id, which is hashed with the token's name and the request into the command's id. After a retry, a note is logged under that id, so a change that changed nothing is remembered too. Changes of members look for their note first.
- **Test.** `LateCopiesTest`, `ClusterTest`.
- **Case.** `stale-request-undoes-later` holds.
- **Cost.** One more round to the metadata leader after a retry. A client that sends no id is not protected.
