# Checking an output that stands for a lost reply

## The problem

`resolve` as `applied` committed any output. With none, `if: steps.open == null` rolled back a write that had been made ([Z8](bugs/Z8.md)).
With `{"count": "2"}`, `steps.open.count > 1` failed the workflow and every resume of it ([J5](bugs/J5.md)).
The command line, the console and the bulk route each had a check of their own, for missing fields only. The plain route had none.

## Where the check runs

| Option | Verdict |
| --- | --- |
| In each client | That was the bug: a fourth client has no check. |
| In the node that is asked | It has neither the workflow's own version of its runbook nor its values, and knows nothing of a write whose history has gone. |
| In the leader that takes the word | Taken. A sharer's leader checks its own workflow, and the holder's checks its own and every step that may share the key. A dear check runs aside, and the word is then judged afresh. |

That was not enough. A tester showed that a sharer which is already waiting failed on `steps.w.n > input.min`, since the holder's leader has no values of its.
So the node that is asked lists the workflows that show the same doubt, and has their leaders try the output first (`OutputTrial`). The key's shard knows them too, but not just after a change of leader.
That costs a listing, and only if some sharer reads the output. While a leader of format 3 may take the word, that node looks for missing fields instead.

## What it checks

`OutputCheck` first looks for each part that is read, and then has `DryEvaluation` evaluate what follows.

| Option | Verdict |
| --- | --- |
| Infer types from the expressions | Reasoned only. Every value is `dyn`, so this would be a second evaluator. |
| Evaluate each later step whole | Reasoned only. A step that also reads a later output cannot be evaluated, and one that fails for another reason would be blamed on the output. |
| Evaluate each field by itself, and note what it read | Taken. A failure counts if it read the output and nothing unknown. |

Where all of a later step's arguments are known, its request is made too, with a stand-in for each secret. The same tester had passed `{}` to a tool that reads `args.o.id`.

A step whose condition is known to be false is passed over. One whose condition is unknown is taken to run, since a needless refusal costs only `force`.

A bug in the check was first answered with 400. The simulator, which plants exceptions, rightly called that a valid request called invalid. It is a 409 now.

## Expressions that need a later output

At first only their tests of one step were tried, as the predictor splits them. That erred both ways. It passed `"2"` in `steps.w * steps.l.n > 1`, which no later reply can mend.
And it refused `"x"` in `steps.l.counts ? steps.w > 1 : steps.w.endsWith('x')`, since it tried each test with no regard for its branch.

| Option | Verdict |
| --- | --- |
| Run the whole expression on made-up later outputs | Reasoned only. That ten samples fail proves nothing of `timestamp(steps.l.at)` or `steps.w[steps.l.key]`, so it refuses right outputs. |
| Give CEL's checker the types of the known values | Reasoned only. Our functions take more than it declares, a JSON list has no one type, and it sees no failure of a value, as of `int("x")`. |
| Walk the expression, run each part that is known, and keep the possible kinds of the others (`Foresight`) | Taken. The real functions are called on a sample of each kind, so there is no second evaluator. A sample's failure is proof only for operators, or where the function refuses the kind. |

A later step's tool is now asked even if some arguments are unknown (`OpenArgs`). Its objection counts if five different stand-ins give the same words, and those name no unknown argument.

A part that a later reply may skip, as in `steps.l.ok && steps.w.n > 1`, is still taken to run, like a step with an unknown condition. The exception is an alternative that can use the output.

## What it cannot see

- A failure that some later reply would avoid. `"2"` passes `steps.open.count > steps.later.limit`, since the limit may be text. `ResolvedOutputTest` shows that the step then fails aloud, and sends nothing.
- A failure that needs the values, or the tools, of a sharer that has yet to come.
- A runbook that is applied after the resolve, and shares the key within its window.
