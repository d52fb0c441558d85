# One logged table of pauses

## The problem

A read's `Retry-After` lived in five places: `Pauses`, `RetryTime`, `Call.refused`, the retry record in the log, and a store of refusals at the worker. Each knew some pauses, and each new bug was a way between two of them.

| Bug | The way round |
| --- | --- |
| [F216](bugs/F216.md) | An early read's pause was only at its worker, and went with it. |
| [F619](bugs/F619.md) | A guess's pause, and one too long for its step, were only in the `Call`, which a new definition replaces. |
| Seed 30115962 | An order waited for a stalled log. The 429 came meanwhile, and nothing looked again. |
| Seed 30124413 | A new leader put a logged pause in `RetryTime`, where a guess at the same request did not look. |

## The options

| Option | Result |
| --- | --- |
| Patch each way | A patch of one line passed each seed. F216 and F619 would have stayed, and K4's fix had already needed five such patches. |
| Log each refusal as a fact of its own | It needs a row in the store, and its expiry. Not built. |
| **A table in the workflow's progress** | Built. It goes wherever the progress goes: to a new leader, into a backup, and away with the workflow. |

## The design

`Pauses` holds every refusal of one workflow's reads, by step and by a digest of the request. `Run` logs the table when it changes. `Call.hold` is its only reader, and every order passes that just before it leaves, also after a wait for the log.

An entry says whether a serial run would have met the refusal. That is all that decides what a step does with a pause that outlasts its `retry_for`:

| Origin | Up to a minute longer | Longer still |
| --- | --- | --- |
| The step's own attempt, under the same barrier | Fails at once | Fails at once |
| One that guesses crowded out, or that answered after its step had stopped waiting | Waits | Fails at once |
| A guess, or any attempt under another barrier | Waits | Makes its own attempt |

A guess's entry has no text, since a tool's error may repeat the guessed arguments. The worker keeps a refusal like any result, until its leader has committed the pause and forgets it.

Gone: the worker's store of refusals, `Call.refused`, `RetryTime.allowedAt`, `Reads.sendsAsPinned` and two fields of `Attempt`.

## Cost

One progress record for each change of the table, with all its running pauses: about 130 bytes and the reason for each, up to 2,000 requests. It was not timed.

Until an upgrade from format 3 has ended, an early pause is in no log, and its worker now keeps it for two minutes instead of to its end.

## What remains

A pause holds once a leader has logged it. If the leader dies first, the next one still gets it from the worker, unless that is lost too, the read had been dropped while open, or the tool's definition has changed.

## Checks

Nine stories of `HeldPauseTest` fail on the last release, among them one for each seed. The simulator now also judges a guess's pause, and one across a new definition, under one leader.
