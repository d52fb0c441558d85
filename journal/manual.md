# Rewriting the manual for 0.4

## The problem

At `ca876437`, the README and docs/ had 74,000 words by `wc -w`, in 40 pages of one folder. Each fixed bug had added a
rule, and pages had been kept short by compressing sentences and coining terms: "A farewell serves one start." Guides,
reference and rare cases shared each page. The changelog had 14,700 words more. [An earlier rewrite](set-aside/manual.md),
at `59afbeb3`, had the right layout, but was set aside with its round's features and lacked every later fix.

## What we chose

We took that layout, and rewrote each page from the current one, reusing the earlier page's examples and wording where
they still held. Of each fact we asked who needs it, and what they would do about it.

| The fact | Where it went |
| --- | --- |
| What a user needs for a task, or to avoid a wrong page | A guide or the reference, in the field's usual words |
| A promise, its limits, and each known issue | [The promises](../docs/promises.md) and [the known issues](../docs/known-issues.md), all of them |
| A rule for a rare case that needs no action, or a controller's constants | [edge-cases/](edge-cases/README.md) |
| The benchmark's workloads, options and file format | `rigs/bench/README.md`, beside the rig |
| Figures of earlier releases | [earlier-figures.md](earlier-figures.md) |
| The changelog's lists of fixes | [fixes-by-release.md](fixes-by-release.md). The upgrade steps stay. |

The manual then had 37,000 words before this release's new guides, the README 700, and the changelog 6,100.
**Most of that cut is a move:** edge-cases/ has 30,000 words, so the repository is not much shorter.

## What failed

- **Choosing the edge cases by script.** It kept each old paragraph or row whose words no new passage had. If a quarter of
  the words had to be missing, it kept 41,000 words, much of it the same facts in other words. At 42% it kept 25,000, but
  dropped real rules and left rows that began with "The same". We chose whole sections instead, which read as they did.
- **Leaving metrics to their help lines.** A second script listed the names in backticks that no page, schema or OpenAPI
  file still had. It found over 30 metrics, which people look up before they have a cluster, so the full list came back. So did
  the examples' secrets and a predictor's optional methods.

## What running the pages found

`GuidesTest` runs the main guides' commands, and `ManualTest` checks that every command and option on any page exists.

- The API's new example asked `?wait=` of a workflow with a `wait` step, which is `waiting`, and so was answered at once.
- Following the deployment on starved cores, `token create` met a cluster that was still forming. It is not retried, since
  it cannot safely be repeated, and the shell left an empty token file. The page now says to repeat it.

The test of commands cannot see an argument that is wrong, and no test reads the prose.

## A newcomer's trial

A model that had not seen Forkline used only the README and the manual to chain three slow queries on a real Prometheus,
and page a mock. The runbook worked at the first try. Its sixth run took 204 ms, against a computed 498 ms one step at a
time, on a busy machine. It then followed a write from the internals page to `WriteAttempts.effect`.

- The Prometheus guide ended before a page or any gain. It now has both, in prose that no test runs.
- Six of 21 queries were "wasted" with no wrong guess, while the reference spoke of one hedge in 400. A new tool's trials
  were only in edge-cases/, and no page explained the timeline's columns.
- `validate` spoke of `settle` and `deduplicates`, which the tutorial never mentioned. The glossary lacked four terms.
- The write's table ended before the commit, and left out the class that judges a reply. Two classes are named
  `WriteAttempts`, and a search for callers of `effect` finds only an invariant, since the rest go through `allow`.

Left as they are: `forkline help` is no command, and `up` points to the token in `cluster.json` while the manual points to
`config/token`.
