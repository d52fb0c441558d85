# Signals, and a notice at every end

## The problem

A review misused an approval as a callback: one that came early got 409, and its token could resolve doubts. To close a ticket, it polled Prometheus for the life of the alert.

## Where an early signal waits

| Option | Verdict, by reasoning |
| --- | --- |
| A fact and a row of its own, as was reserved | Snapshots, backups, expiry and growth would each need a case for it. |
| The whole body in `Progress` | Logged again with every step, and on every replica's heap. |
| In `Progress`, as a digest and a stand-in | Chosen. The body is stored once, like any large value. The digest outlasts it, and answers repeats after the end. Each progress repeats the digests, so a runbook has at most 100 signals. |

## Finding the latest resume

A failed workflow never changes, so it cannot note its resume. But the resume's id follows from its own. So it passes the signal on, with the answer to give if nothing is there.
An ended run takes no first signal, so what a resume inherits is final, and none falls between the two. A signal for an unknown id costs one more hop, since a resume can outlive its run's id.
If two runs in a row have lost their ids, the chain is broken, and the answer is 404.

## `on_end`

Its write begins in the batch that ends the workflow, so there is one for each run. `Progress.owesEnd` was not needed: a failure or a cancel whose notice is dear to evaluate is owed as `on_failure` is, and a completion is simply reached again.

## Rulings

| It meets | Ruling |
| --- | --- |
| A cancel, a deadline, an undoing | They end the wait. Until the workflow has ended a first signal is still taken, since a resume may use it. |
| Its own time-out | A signal that got 200 counts, even if the alarm was only late. |
| A skipped step | An early signal is taken and never used. |
| A hold | It holds `on_end`, like any write. |
| A doubt | Signals are taken meanwhile. After a cancel, a resolved output must still have what `on_end` reads. |
| A shared key, `together` | A signal is no write, so it has neither. |
| Guesses, scouts, preparations | None passes it, even if its signal is there already. |
| A restore | A signal from after the backup is lost with all else. `on_end` asks a person first, since the old cluster may have sent it. |
| An upgrade | The syntax, the route, the role and `on_resolved` get 503 until format 4. |
| Growth | It moves with the progress. |
| A workflow that is set aside | It takes signals, and its end sends `on_end`, unless that is where its bug lies. |
| A late resolved notice | It goes to the workflow whose id its own start time gives, and never to a later firing's. |
| A leader that cannot be reached for `on_resolved` | The delivery gets 503, so that Alertmanager sends it again. Only a refusal for good is passed over. |

## Measured

On three coordinators that shared busy cores, the median of 20 signals was answered in 20 ms with 10 bytes, 66 ms with 0.9 MB and 120 ms with 1.5 MB. `forkline signal` took 0.6 to 0.9 s, once each.

| Fault run, on overloaded shared cores | Workflows with a check, two signals and `on_end` | Their violations | Other violations |
| --- | --- | --- | --- |
| 60 s, seed 5201, `--growing` | 98 | 0 | 19 `REAL_FAILURE` |
| `ShortRunTest`'s upgrade | 2 | 0 | 2 `REAL_FAILURE` |

Both runs failed. Each violation that was printed is a plain read that timed out, and the runs' own tools were starved 44 and 54 times. Neither was repeated on quiet cores.
