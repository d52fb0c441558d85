# Proof that a disk is not old

**Problem.** With C dead, a crash of B stops the shard, since B's disk may be an old copy. Nothing was lost, yet a person had to act.

## The design

A **mark** is a replica's 64 bytes of its node's file in tmpfs: a random name, a serial, a term and a position. Its directory must be ours, with mode 700.
A start that finds one *continues* it. If a majority, itself included, confirms it, the replica is `Bound(max(its term, the disk's), its position)`, whatever the disk holds.

**Raise it before anything leaves the replica**, to the current term and the last *synced* entry: an answer to an append or a vote, any request, and an entry given to the machine.
Not to the last entry: a leader sends entries that its disk lacks, and killed then, it would owe what nobody has. It is one write call, which a kill cannot tear. A mapped file would save that call, but has no such guarantee.

A whole replica **checks in** with each whole peer that has the same settled members: at once, when that peer's own first check-in arrives, and every 10 s.
It sends the name, the next serial and its monotonic clock. A start **shows** its mark before its first question.

| Danger | Rule | Planted in `mark.pml` as |
| --- | --- | --- |
| A start without the mark was trusted: a moved volume, or an older release | A peer notes each asker that has not shown the mark. Any other start's question or showing then makes it forget the mark. | `BUG_MOVED_VOLUME_OR_OLDER_RELEASE_UNNOTICED`, `BUG_ONLY_THE_LAST_ASKER_COUNTS`, `BUG_SHOWING_ARRIVES_LATE` |
| A check-in is held up past such a start | It needs a ticket, which another start's question voids | `BUG_CHECK_IN_ARRIVES_LATE` |
| Among five, such a start asked only three | Those who confirm, and the replica, are a majority | `BUG_TOO_FEW_CONFIRM`, `BUG_NOBODY_CONFIRMS` |
| A farewell and a mark each open a way back that the other's keepers do not see | A clean stop deletes the mark first | `BUG_MARK_OUTLASTS_A_FAREWELL` |
| The members change, so a poll needs nobody who knows the mark | When a joint entry or a snapshot passes, in or out, a replica renames its mark and forgets those of others. An election voids nothing. | `BUG_PEER_IGNORES_A_CHANGE`, `BUG_MARK_IGNORES_A_CHANGE`, `BUG_CHECK_IN_DURING_A_CHANGE` |
| A memory image brings back an earlier mark **of the latest start** | A peer refuses a lower serial than it has heard, and a monotonic clock that has lost time against its own | `BUG_IMAGE_SERIAL_UNCHECKED`, `BUG_IMAGE_CLOCK_UNCHECKED` |

One case cannot be told from a crash: an image whose hypervisor moves the monotonic clock on, whose process is then killed and not stopped, and whose one live peer has had no check-in since the image.

A start that is trusted on other proof sets the mark to that proof's bound and renames it first. Only raising it would keep the bound of an earlier cluster in the same folder for ever.
The first draft of the code took its stamp after it had looked at the members, so a leader could check in under the new name in mid-change. Reading it against the model's planted variants showed that.

`recovery.pml -DMARK` checks where the mark must rise, with five planted variants.
