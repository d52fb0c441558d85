# Writes side by side

## The problem

No guess can shorten a write, and writes went one at a time. Seven that declare an incident took 9.4 s in a review, where a peer would take 2.9.

## The design

The members of a `together` are ordinary steps in the runbook's list, and take one turn. So the planner needed no change: to it they are writes in a row.
`GroupTurn` begins a whole batch in one move, and each member is a `StepWrite`, as a lone write now is too. An `at_once` is the same turn with several batches.

| Option | Verdict, by reasoning |
| --- | --- |
| Confirm each member as soon as those before it are settled | A failed entry would be shown in a workflow that still runs, and a read could start beside an open member. |
| Keep settled members only as logged writes until the last is over | A member that shared another's key has no write. After days of a neighbour's doubt, a new leader would claim the expired key and send. A resume would have nothing to inherit. |
| Log each settled member as an item, in any order, and confirm all at the end | Chosen. It logs each reply twice, as a `for_each` write does. |

## Rulings

| It meets | Ruling |
| --- | --- |
| A cancel, a deadline | Stopped members fail as not sent, and `on_error` does not apply to them. With none applied, refused, shared or resolved, the group has no entries. A member that has only had a 429 counts as not having left. |
| A hold | The status is `waiting` only once every unsettled member is held. A doubt outranks both that and `running`. |
| A resume | It inherits the steps before the first failure, and the later members that were applied or carried on, as items. |
| A doubt | Each member numbers its own attempts, and has its own notice. `index` is the place in the list, and for a step without `at_once` gets 400. Once a step has carried on, the attempt's number names the item as before, and `index` is optional. |
| A shared key | A member claims its key first, so its intent is in a later commit. In `serial` mode a member listens for its key before it may ask, or an earlier leader's grant would be given back. |
| An item that cannot be evaluated | It fails alone in its batch, as a member does, so earlier batches are sent. Without `at_once` the step still fails before any write. |
| A dry run | `would_write` is the first member that has a call. |
| A restore | Every member asks. `send_rest` covers what follows the batch, and no other member of it, since the old cluster sent them at once. |
| An upgrade | The syntax gets 503 until format 4. What is logged of a member outranks a later evaluation. |
| Growth | All its state is in `Progress` and `Write`, which are copied. |
| Large replies | A `together` keeps them all, and past 8 MiB confirms one a commit. An `at_once` fails at that bound like any `for_each`, and shows `null` for the replies past it. |

## What the simulator found

Seed 8407: a cancel halts a workflow's writes, but not one that is parked after an exception. A lone write's workflow then ends at once. A group's lived on in another member's doubt,
and the next leader released the parked write. A stopping turn now halts each write that it takes up.

Seed 14199, of a later build: one leader had cut a list short, and the next read it shifted by one. The stopped item had no arguments to compare, and the open one had an equal neighbour,
so that leader began an item that the serial run does not have. A list that has been cut short now stays so.

The other failed seeds were gaps in the oracle or its people.

## What it gains

`forkline bench declare` against `declare-advised`, alternately, on 3 coordinators and 3 workers with 10 idle cores, at 20 workflows a second for 15 s after 3 s. One write comes first, and six follow it.
Each workflow made 7 calls, and none differed from its serial run.

| Seed | One by one, p50 / p99 | Together | Times shorter |
| --- | --- | --- | --- |
| 4101 | 9.67 / 13.15 s | 3.32 / 5.23 s | 2.91 / 2.51 |
| 4102 | 9.91 / 12.93 s | 3.41 / 5.01 s | 2.91 / 2.58 |
| 4103 | 9.91 / 13.07 s | 3.31 / 5.40 s | 2.99 / 2.42 |

The goal was 2.5 at p50. What is left is the tools' own time: the first write, and the slowest of the six.
