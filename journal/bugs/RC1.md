# RC1, RC2 and RC5: rejected copies of a request were sent without end, or failed too soon

A tester of the fixes found them. The first two came from the fix of [CR3](CR3.md).

| Id | Showed | Cause |
| --- | --- | --- |
| RC1 | Two equal reads that truly got 404 never ended. | Each was excused by the other, and sent again at once. |
| RC2 | A retry that got 409 for its own overdue attempt was sent 8,000 times. | That wait had a backoff of 1 ms, and used up no `retry_for`. |
| RC5 | An early read's copy still failed a step, under a deadline or a second name for the tool. | Every step gave up after a tenth of the time left, and copies were known by their tool's name. |

- **Fix.** A rejection is judged only once its copies have ended (`SuspectRejection`). If they were rejected alike, it stands, and nothing is sent again. Otherwise the waiting reads go one at a time. A rejection beside the step's own overdue attempt is an ordinary failed try. Only a step that carries on after errors gives up early for a deadline, and copies go by what their tools send.
- **Not chosen.** A backoff alone: many items, or a slow tool, would still overlap for ever. To send each rejected read once more, alone: 100 equal items that get 404 would take 100 times as long.
- **Tests.** The last four of `ConflictTest`, which failed before.
- **Cost.** A true rejection waits for the slowest copy, or for the step's own `timeout`.
