# Work that is set aside

Features and speed work followed 76b0e516, and CI refused them. Their commits (acb9e3a6, and the branches `third-release` and `final-records`) were no longer in the repository when we came to keep them.
Only a working tree was left, from some time before acb9e3a6. Whatever came after that tree is lost, with its fixture and `final-check.md`.

- **59afbeb3** is that tree, as one commit.
- **60528240** puts the tree of 76b0e516 back. Revert it to take the work up again.

The other files here are its new design entries, unchanged. They describe 59afbeb3, and their links lead into its tree.

## Its bugs

| Entry in its `journal/bugs` | In 76b0e516 | Now |
| --- | --- | --- |
| command-that-ran (KN1), copy-takes-damage-for-expiry (KN2), resolve-nested-misfit (KN5), examples-need-a-pool (KN40) | Yes | Mended |
| deposed-leader-hears-a-word, group-doubt-without-args, half-surrogate-pairs, late-job-clock, members-arguments-sorted, orphan-dated-from-its-permit, sleeping-through-a-mend, write-spins-on-a-gone-worker | Yes | Mended |
| parking | All but the parts on undo | Mended, with the parked write that `max_concurrency` missed |
| scout-through-nginx (KN4) | Its last two sections | Mended afresh, as [CA1](../bugs/CA1.md). A part is open. |
| V132, the second cause | Yes, by its entry | [Brought over](../bugs/V132.md) |
| 422-by-its-words | The fragile match, with no wrong answer | Its fix needs a new format. |
| overload-feeds-itself, slow-start-taken-for-a-limit, predictor-too-small-for-many-namespaces | Probably; not reproduced | By their entries they cost only time or gain, so they wait. |
| deaf-connection, doubled-headers | No, by reading | They wait with the speed work. |
| 404-waits-for-its-scout, V5, found-output-fails-sharer, on-end-begun-twice, search-outlives-its-check, withdrawn-undo-stays | No | They wait with their features. |

## Its known issues and failed runs

| What | Verdict |
| --- | --- |
| `SmallHeapTest` and `FullDiskTest` | [HE6](../bugs/HE6.md) and [DU2](../bugs/DU2.md). CI's last log has HE6's sign: the node is first found dead in `deliveriesOfManySmallAlerts`. |
| A read's `Retry-After` is lost with its leader | By reading, only below format 4, and with its worker lost too |
| A first lead stalls; a crowd is let in at once; connection attempts pile up; starved coordinators pass shards on | [Tried](../slow-starts.md). Two are mended. |
| Two false texts of the console | One is about undo. "Attempt 0 failed" for a parked workflow is not yet tried. |
| Seeds 50380685 and 50278576, and 4 of 200,000 others | They cannot be replayed without their builds. |
| The runs at 12,000 and 17,000 a second, the cold peak and the power cuts | Not yet tried on 76b0e516, but for [kills of all nodes](../slow-starts.md) |
