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
