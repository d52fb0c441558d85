# The third format

The last round's fixes store and send things that both earlier builds would drop, so they share one new format.

| Choice | Why |
| --- | --- |
| The second format's fixture was written by the build of db653faf. | A fixture from a later build would hold that build's idea of the format. |
| `Update.FormatRaised` has a mark, and `Metadata` a lineage. | The number 3 alone is a value that the second format can hold, so an older node would have accepted the rise, and a newer backup. |
| `ShapesTest` lists each format's names. | Any `@Since` used to hide a whole record, so an unmarked component of a second-format record passed. |
| The releases in `.ci/install` are named by commit. | Both call themselves 0.1.0. |

## Runs that failed

- The first fixture caught a write that was retried every second while it was with its worker. Opening it rightly showed a doubt. The writer's tools now ask for a minute's rest, and the fixture was written again.
- `aBackupIsRestored` did not settle the last item of a restored list, which rightly asks again. The new test of mixed releases restored a lone founder with three replicas. Both tests were corrected.

## The simulator in an older format

It still runs only the newest. As a trial, 2,000 seeds ran in the second format, with a check of the label of every batch, order, answer and guard's mail. None was too new.
187 seeds ended early, where the simulator's client met a refusal that it does not expect; a resume can be refused in that format. Seed 1673 passed a `max_rate`, which was not followed up; that format logs no bucket.
The first format cannot be tried so, since the simulator submits things that only the API holds back.
