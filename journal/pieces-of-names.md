# Guesses from pieces of names, and from the latest reply

## The problem

Real names are new after each roll-out, so tables have no row for them. On `unseen` nothing was gained, although each answer follows from the alert: the pod `cart-7d9f8-x2k4q` belongs to the set `cart-7d9f8`.

## Each change

`forkline lab --coordinators 3`: the wait in seconds at p50 / p99. Each row adds to the one above, and each cell is one run.

| | `triage`, seed 1 | An incident every 20 s, seed 2 | After 1,500 s of learning, seed 3 | `unseen` | `remedy` |
| --- | --- | --- | --- | --- | --- |
| `parallel` | 10.55 / 20.71 | | | 10.00 / 19.86 | 11.65 / 30.72 |
| Before | 9.01 / 18.85 | | | 10.00 / 19.86 | 11.37 / 29.89 |
| Echoes of pieces (`12f01bc5`) | 8.59 / 17.49 | 8.81 / 18.16 | 8.31 / 16.93 | 4.04 / 10.36 | 11.27 / 29.88 |
| Latest replies (`3dc8e046`) | 8.58 / 17.55 | 8.69 / 18.16 | 8.28 / 16.93 | The same | 11.26 / 29.90 |
| Look-ups by stems (`8b390ee8`) | 8.58 / 17.55 | 8.70 / 18.17 | 8.23 / 16.90 | The same | 11.29 / 29.90 |
| Trust starts from the namespace's (`f0fdf93a`) | 8.54 / 17.44 | 8.69 / 18.16 | | The same | |

Nearly all the gain is the first row's. The other two are within 1.5%, and are kept for what nothing else can guess: a new runbook's first run, and a new pod's owner.

Times shorter than `parallel` on new seeds, with the calls:

| | Lab, seeds 11 and 12 | Real processes, one run, no mismatch | Goal |
| --- | --- | --- | --- |
| `triage` | 1.22 / 1.14 and 1.24 / 1.14, at 1.15 | 1.25 / 1.16, at 1.18 | 1.3 / 1.2: missed |
| `unseen` | 2.28 and 2.48, at up to 1.07 | 2.14, at 1.07 | 2: met |

In `triage`, what follows from a name is now guessed right 99 times in 100. The rest is the culprit (about 0.3), the worst pod (0.14) and a trace's id. Those need a hint.

## How to cut a name

| Option | Why not, or why |
| --- | --- |
| Every piece from either end is a clue | Dozens of experts for each clue, at 1.3 KB each. The first word of `search-api-7d9f8` also "occurs" in `search-api`, so counts cannot pick the cut. |
| Words by their place alone | `kube-system/dns-7d9f8` has two parts of varying length. |
| **Theories, proposed by the longest runs that an answer shares with a clue** | A `Piece` picks fields, and then words, from either end. A theory is right only where its piece is such a run, and has changed since the last time. So a word that all names share stays plain text. |

A pattern spells its cuts, so saved tables keep their shape. Release 0.2 and this one each loaded a table that the other had saved.

## How far to trust the latest reply

Calls are named by the namespace, the tool's definition, the pools, the arguments and the parts that are read. The name travels with a lesson from format 4 on, so no reply is kept or parsed twice.
`Persistence` is how much more often such a reply holds than the predictor says. Where each workflow draws its own answers, that is 0, and seven workflows in eight stop looking.

- Each topic first began at a half. On one seed of three a cold `incident` lost 4%, so a topic now begins at its namespace's figure.
- It first applied to every predictor, and a test of a user's own failed. A user's predictor now decides all guesses, unless it asks for these.
- A scout's or a hint's reply can enter by the same two calls, `Prospect.favour` and `Persistence.score`.
