# CR5. Refuted guesses at a declared limit used up a poll or a deadline

Found by the tester of the core.

- **Showed.** Two refuted searches of 12 s held two of a tool's four places. A poll of 5 s queued behind them and failed after one round. A workflow with a deadline of 5 s failed with its read unsent.
- **Cause.** Only a failed attempt could be put down to guesses, and no wait in the queue.
- **Fix.** A server's ledger tells each node when a path last had a guess open. A wait within a minute of one moves the poll's end, and is not charged to `retry_for`, unless the read is behind its own overdue attempt. A deadline cannot move, so `DeadlineCare` refuses each guess that could hold a place or a token for over a tenth of one.
- **Tests.** `QueuedBehindGuessesTest`, `GuessesAtALimitTest` and `ShortestDeadlineTest`. The poll's case holds. The deadline's case now stops because nothing was guessed, and holds with that demand taken out.
- **Cost.** All of such a wait is excused, since nobody knows the guesses' share of a queue. With the default `timeout`, one caller with a deadline under five minutes ends guessing at a limited tool. Until format 5, a node knows only of the others' guesses that it has seen open.
- **Cannot be helped.** A guess that left before the deadline's runbook was defined.
