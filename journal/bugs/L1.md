# L1. An upgrade during a write step repeated a write, dropped one, or stopped the shard

Found by a review of alerts, notices and upgrades.

- **Showed.** Over a list with a NaN, one pod was restarted twice and another never. A step whose write had left was committed as skipped. With a list that had shrunk, every leader threw.
- **Cause.** A new leader evaluated the step again, and matched what was logged with the new list by position.
- **Fix.** `BegunStep`: a logged single write is the demand, and a list must begin with the logged items and the open write. If it does not, that write is halted and recorded, and the step ends its workflow. No write leaves before its turn has taken it up. `Orphans` halts the writes that older leaders left without a step.
- **Test.** `BegunStepTest`: 11 of its 13 runs failed before, and the other two guard against false alarms. The simulator now has new leaders evaluate begun steps differently. Both original cases hold.
- **Cost.** A loop whose list has shifted fails, and a person must send the rest. An item that another workflow sent has no arguments of its own, so a shift among such items alone is not seen; their keys still prevent a repeat.
