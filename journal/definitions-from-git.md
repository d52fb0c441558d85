# Definitions from git

## The problem

A platform team's trial renamed a runbook in git. Both names then existed, and the alert route still started the old one.
Routes were one list that each team's `curl` replaced whole. There was no preview, and a broken file in `teams/cart/` passed `validate`.

## How it meets the rest (written before the code)

| Meets | Rule |
| --- | --- |
| A restore | Routes and owners are part of the `Namespace` record, so a backup has them as of one revision with the runbooks. Nothing in them starts work by itself. The next apply brings the namespace back to what git has, and its `prune` is refused for what is held, like a `DELETE`. |
| A growth | They are in the metadata group, which a growth leaves alone. No shard knows of them. |
| An upgrade | Every new component is nullable, last and of format 6, so a command that uses one gets 503 from the rule that is there already. A dry run logs nothing, so the API refuses it itself. An apply that uses nothing new is the same bytes as before. |
| A hold | A prune of a held tool or runbook is refused whole. What was pruned can still be held, since its workflows go on. A route is no way round a hold: it starts a runbook, whose writes are judged as ever. |
| A deleted namespace | Its routes and owners go with its record. |
| A step | Nothing is added to it. Routes are compiled once for each state of a namespace, and only an alert reads them. |

## Choices

**One mechanism for what starts a runbook.** A `Trigger` names a runbook and perhaps a read tool, and lists its misfits with them. Reading,
storing, owning, pruning, the API's paths, `diff` and `export` know only that. A schedule would be a subclass, a constant of `Document.Kind`, and its clock.
The nameless list is turned into route documents, so its checks and its matching are the same code. It keeps one leniency: a runbook may change
against its `labels` or `prepare`, since the list cannot change in the same request.

**Who judges.** Replicas compile nothing, so the API node judges a fit and the command says which sources it saw. A change in between makes it stale (503).
The first idea was one digest of the whole namespace. Then two teams' pipelines would have refused each other, so it covers only the owner's and the applied definitions.

**A dry run** applies the real command to the node's immutable copy of the catalog and drops the result. A second implementation would have drifted.
It is judged by the holds that bind its own token, so a reader's preview can pass where a deployer's apply gets 403.

**Handing over.** With 409 for every other owner, a tool that runbooks call could never change hands, since it cannot be deleted either. So `take_from` was added.
A change of owner alone is in `adopted`, not `changes`. `diff` exits with 1 for it, or a pipeline that applies only after a difference would never claim anything.

**Exports and includes.** An include is copied when its includer is applied. If the original changes later, a plain export would change the includer, or fail if the original is gone.
Warning was the cheap option. Instead a document may bring copies under `included`, each checked like a runbook, and the export writes only those that are out of date.

**Matchers.** Alertmanager tries a UTF-8 grammar and a classic one, and the classic one wins where both read a text. Its own parsers (of 30 December 2026) were
run on 400,000 random texts, of which it accepts 87,682. The first version read 4 of those otherwise: a regular expression that does not compile also makes it try the other grammar,
as in `a=~"\u00e9"`. Now none differs. We accept 83 that it refuses. Those looked at were a backslash before a character outside ASCII, which RE2/J allows, or before a comma.

## What failed

- 20,000 random values through the export's YAML found two that did not come back: a quoted `"<<"` was read as a merge key, and a backspace was written as `\b`, which the reader refuses as a slip.
- `-0.0` was exported as `0.0`, since the Java client read every fraction as a decimal. It now reads that one as a double.
- The second try of an apply whose first answer was lost finds nothing left to change, so its `changes` is empty. The guide states that limit.
- 30 variants of a file (line ends, byte order marks, UTF-16 and so on) were read like the clean one, or refused with their cause.
