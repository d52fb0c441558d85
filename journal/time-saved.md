# What counts as time saved

## The problem

Every figure of time saved was the tool time that passed before a step's turn. Three things were wrong with that, and users found each.

- A new leader starts the current step's turn again. A write that had been in doubt since before the change then looked like a call made minutes early.
- A write that a person resolved had "replied" when they did, so their wait was tool time.
- `parallel` mode also calls early. For one runbook `stats` showed 129 s under "what guessing saves", with no guessed call at all.

## When a step was due

Moving `turnAt` back would have been the smallest change. But the simulator judges a read's freshness by it, and an earlier value would have
weakened that check in silence. So a record now also has `readyAt`, the time at which all earlier results were in, and only when that differs.

## What guessing saves

| Option | Verdict |
| --- | --- |
| Sum the early time of the guessed steps | It overstates: a guess that shortens a chain gains nothing while an independent read is slower. |
| Keep a running lead in each step's record | The lead can shrink again, and a Prometheus counter cannot. |
| **Replay the ended workflow without guesses** | Chosen. Each guessed call is moved to when its inputs would have been in, with the same tool time. One number is stored with the end. |

Only a guessed call is moved, so a workflow with no guess is credited with exactly nothing. The figure is worked out and has not been compared
with measured runs in `parallel` mode. It leaves out what hedges gain, and ignores that fewer calls might have queued less.
