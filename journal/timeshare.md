# Sharing a leader's time

A shard's leader does one thing at a time. On the first release, 20 workflows whose conditions used their whole budget got 16 answers of 503, and a quiet namespace's p50 rose to 2.8 s.
One such evaluation takes about 3 s, so no order of events could have cured that.

## The design

Events stay in order, since they are cheap and the write rules depend on that order. What is scheduled is a workflow's *move* after an event (`edeebdad`).
A namespace that has used half of its leader's time queues, and queues are served by deficit round robin. A move that logs a write's outcome or a person's decision is never put off.

An evaluation is first tried on a small ration. If that runs out, the result is thrown away, and the same pure function runs on a side thread. The step's budget is unchanged, so results are too.
Guesses get a ration and no second try.

We rejected two designs by reasoning. Queueing *events* by namespace would reorder a worker's reports around the news of its loss. Sending *every* evaluation aside would add two hand-overs to a step that takes a microsecond.

A new leader may now take a while to begin an inherited turn. A grant of a shared key that found no claim would then be given back while still on its way to being used.
So a grant, a decision or a resolution makes the workflow begin its turn at once.

The simulator makes moves slow and rations tiny at random. The planted bug `trust-a-spent-ration` uses a result whose ration ran out.

## What failed

- **Jobs that take turns.** Side threads first gave up their core after each ration. But a regular expression is paid for in advance, and then runs for seconds with no pause. We saw it in a namespace's use, which came in lumps.
  Now a namespace with no job running gets an extra thread, and the kernel shares the cores (`6081fdf5`).
- **A ration in units alone.** A unit's time varies with the function and with the compiler's progress, so a ration also ends after 10 ms.
- **Submissions.** With 200 such workflows, the neighbour's p99 grew by only 0.06 s, but its worst wait was 3.45 s. Leaders lagged by over a second as the burst came in, while moves took almost no time.
  We put that down to checking inputs of 240 KB, which now wait for their namespace's turn. With 20 workflows the worst wait is now 0.79 s; we did not repeat the 200.

## Still on the leader's turn

A notice's arguments, when a write fails or is in doubt or an approval is refused, since they must be logged with their cause. One submission's input of up to 2 MiB. The first compilation of a runbook.
