# Undo

## The problem

A review renewed a certificate on a real nginx. A cancel after the deploy left the bad certificate in service, since hand-written undo steps are skipped by a cancel and by a deadline.
With `on_failure` as the undo, a resume then restarted a node that was no longer drained.

## The design

An undoing is one more turn, `UndoTurn`, after the last step's. Each undo is a `StepWrite` with a step of its own, `undo:<id>`, so holds, limits, pools, doubts and restores needed no new rule.
What is due is never logged. It follows from the committed steps and the last logged undo.

| Where the undos' entries live | Verdict, by reasoning |
| --- | --- |
| As steps at the end of the runbook's list | The planner would see them, and the steps between a failure and them would need entries. |
| In the store's slots after the last step | `committed` would have two meanings, in lists, long polls, events and expiry. |
| In `Progress.items`, after the failed step's | Chosen. Items are already logged one by one, have stand-ins, and move at a growth. The last progress holds them all, so at most 32 lists may have an undo. |

| When an undo's arguments are made | Verdict, by reasoning |
| --- | --- |
| With its write, and logged | Every workflow that succeeds would pay, and a flaw in an undo would fail a good run. |
| When it is due | Chosen. An item is taken from its list again, so its write's arguments are made again and compared with those that were sent. If they differ, the undo fails unsent. |

A failed `at_once` shows `null` both for an item that failed and for an empty reply. Its entry now has `gaps`, but only if the step has an undo.

## Rulings

| It meets | Ruling |
| --- | --- |
| A plain cancel | It halts the open undo like any write. `error` names the first write that was left. A repeat of an earlier cancel with undo gets 200, and revives nothing. |
| A cancel with undo, during a failure's undoing | It neither began nor stopped that, so the status is `failed`. It is a cancel all the same, so `on_failure` is not sent. |
| A deadline | It stops steps, never undos. If a cancel with undo comes while a write still holds up the failure, the cancel has begun the undoing. |
| A hold | The status is `waiting`, at the step `undo:<id>`. |
| A resume | Refused if there is any entry in `undone`. After a failed `output` there is none, and the writes stand, so that may be resumed. |
| A doubt of a step | Settled first. After a cancel with undo it gets no notice, and only its own undo counts as reading its output. One that another step has carried on past is not waited for. |
| A doubt of an undo | `not_applied` sends it again. Its attempts count on across a step's items. It shows `index`, and a resolve may leave that out. Any output will do. |
| A shared key, `on_doubt: continue` | Refused on the step that has the undo. |
| `together`, `at_once` | Undone one at a time, in reverse written order. A member that settled after a neighbour had failed is undone too. |
| `on_error: continue` | The applied items of a list that failed and carried on are undone if the workflow fails later. |
| A dry run | It applies nothing, so it undoes nothing. |
| Pools | An undo waits for its own tool's pool, for that tool's `retry_for`. |
| History's expiry | The workflow is live until the undoing is over, and a store drops nothing of a live one. |
| A restore | Each undo asks a person, until `send_rest`. A plain cancel withdraws a write that the old cluster may have made. One with undo must not, since what is undone turns on it. Writes that only the old cluster reached are unknown, and are not undone. |
| Growth | All of it is in `Progress` and `Write`, which are copied. |
| An upgrade | The field and the cancel get 503 until format 4. |
| A workflow that is set aside | It can send nothing. Its deadline fails it with an `error` that says that nothing was undone, and it may be resumed. Once an undoing is asked for or under way, only a plain cancel ends it. |

## Measured and tested

On the cluster of locks.md, a cancel that undid one write took 62 ms, and one that undid 1,000 items took 43 s, twice. A lock's line was draining beside it, so these are upper bounds.
A state with 1,000 undos, each with a reply of 1 kB, took 141 and 164 ms over HTTP, and 0.8 s through `forkline get`.

`undo.pml` has 12,000 states and seven flaws. The simulator found that a withdrawn undo stayed in the log. `RenewalTest` stops 24 renewals on a real nginx, by a failure, a deadline or a cancel at each step,
with kills at that step and again at the undo. All ended with their first certificate. Six first showed a doubt, which the receipt under its key settled.
