# T3. Deleting a namespace again gets 404

Found by `bin/test` on 2 cores. **It is open.**

- **Showed.** A deletion that had been answered with 204 was repeated at a coordinator that had been paused. The original case still gets 404, for 15 of 15 repeats.
- **Cause.** `NamespaceDeletion` looks for a repeat only in its own node's copy of the catalog. If that is behind, `Edit` refuses to close or delete a namespace that has gone.
- **Test.** `RepeatedDeletionTest` is marked as failing.
- **Why it is open.** No fix has been tried. `Edit` could accept both changes, with no effect, for a name that has been deleted.
