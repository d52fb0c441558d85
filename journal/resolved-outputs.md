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

`OutputCheck` first looks for each part that is read, and then has `Rehearsal` evaluate what follows.

| Option | Verdict |
| --- | --- |
| Infer types from the expressions | Reasoned only. Every value is `dyn`, so this would be a second evaluator. |
| Evaluate each later step whole | Reasoned only. A step that also reads a later output cannot be evaluated, and one that fails for another reason would be blamed on the output. |
| Evaluate each field by itself, and note what it read | Taken. A failure counts if it read the output and nothing unknown. Of an expression that needs a later output, the tests of one step are tried, as the predictor splits them. |

Where all of a later step's arguments are known, its request is made too, with a stand-in for each secret. The same tester had passed `{}` to a tool that reads `args.o.id`.

A step whose condition is known to be false is passed over. One whose condition is unknown is taken to run, since a needless refusal costs only `force`.

A bug in the check was first answered with 400. The simulator, which plants exceptions, rightly called that a valid request called invalid. It is a 409 now.

## What it cannot see

- A failure that needs a later output too, as in `steps.open.count > steps.later.limit`.
- A failure that needs the values, or the tools, of a sharer that has yet to come.
- A runbook that is applied after the resolve, and shares the key within its window.
