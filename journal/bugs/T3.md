# T3. Deleting a namespace again gets 404

Found by `bin/test` on 2 cores.

- **Showed.** A deletion that had been answered with 204 was repeated at a coordinator that had been paused.
- **Cause.** `NamespaceDeletion` looks for a repeat only in its own node's copy of the catalog. If that is behind, `Edit` refuses to close or delete a namespace that has gone.
- **Fix.** `Edit` accepts both changes, with no effect, for a name that has been deleted.
- **Test.** `RepeatedDeletionTest`, which failed before. The original case holds, 1 run of 1.
- **Cost.** None.
