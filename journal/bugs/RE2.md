# RE2. Refilling one replica voided another's mark

Found by the tester of growth and marks.

- **How it showed.** One replica was refilled and then died, and a second crashed. That one waited for the dead one, though the third had run throughout.
- **Cause.** A refill sends the whole log, with the entries of changes that ended long ago. The leader took each for a change, and forgot all marks. The others told it again only at their next turn, up to 10 s later.
- **Fix.** A sender passes over such an entry if later members are committed. A receiver still forgets, but now drops its tickets too, so its peers tell of their marks at once.
- **Model.** `mark.pml` now lets a change end, with no step for sending its entry again. The first search failed: the model gave a ticket during a change, which the code never does, and which had not mattered while no change ended. With that mended it passes, and its three planted bugs about changes still fail.
- **Test.** `MarkTest#refillingAReplicaOverAnOldChangeOfMembersVoidsNoOthersMark`.
- **Cost.** One more message to each peer after a change.
