# A newcomer's trial of 0.4

A model that had seen neither Forkline nor its code made this trial on two cores. The machine's other cores were
overloaded throughout, at loads of 90 to 170, so **no time here is a valid figure**. [An earlier trial](manual.md#a-newcomers-trial) stopped short of alerts and regions.

## From a fresh clone

The libraries were already downloaded. Each command ran once.

| Command | Commit | Result |
| --- | --- | --- |
| `bin/forkline demo` | `7b6b7031` | It built and passed in 2 min 32 s. Guessing was 2.0 times as fast, and all 838 workflows were right. |
| `bin/test` | `7b6b7031` | 6,100 tests passed, and 25 were skipped. It took 30 min 21 s and 44 CPU-minutes, and shared its cores with the rest of this trial for the last 13 minutes. |
| `bin/release` | `b250bedc` | 3 min 13 s, for 213 MiB. Unpacked under a path with a space, it passed the examples' 70 tests, and ran the regions below. |

**The goal of 12 minutes for `bin/test` is not shown.** Three of its 15 entries had ended after 17 minutes, when it still had those cores to itself.

## From the README to an alert

A runbook of two chained queries and a page ran at the first try, on Prometheus 2.42. An alert with the two annotations then started it through Alertmanager 0.25, and the mock got one page with the right pod.

| What stopped us | Mend |
| --- | --- |
| "Add a last step", done at the file's end, is invalid YAML, since `output` comes last. | The guide says where. |
| The Prometheus guide ended before an alert. The guide to alerts gave no command for the token, and its `alertmanager.yml` does not load without a CA file, which a local cluster lacks. | The first guide has a route, a token and a receiver. |

## Losing a region

Seven coordinators, as 3+3+1, had two shards and `replace_after: 1m`. Each big region had one worker. East was killed with six writes of 25 s open.
Four went into doubt, and each page arrived once. The rebuild ended by itself, and so did the return, with one disk empty. Two more losses repeated no page either.

| What stopped us | Mend |
| --- | --- |
| One coordinator of each region under `coordinators`, as the guide asked, is too few for `init`. Its message was clear. | The guide asks for five. |
| We waited for `status` to show that the rebuild was done. With one spare, it goes on saying "no replica answers on e0", and exits with 5. | The guide names the warning that goes away. |
| The first workflow after the loss took 30 s, against the guide's 5 s. Its reads were done in 31 ms, and its page then queued for 30,002 ms. | [Calls from before a write no longer hold it](bugs/held-write.md). |

That wait is `ServerGate.HELD_MILLIS`, by its length and by reading. The page followed a discarded hedge, and its server also had the slow writes, so it [looked full](writes-and-later-calls.md).
It did not repeat in the two other losses, where nothing was guessed, nor once beside slow writes with no loss.

Left as it is: while the cluster forms, `token create` is told both that no change is taken and that the request may have taken effect. The client cannot tell one 503 from another.

## A write in the code

[The life of a step](../docs/internals/life-of-a-step.md) led from `WriteTurn` and `StepWrite` to `WriteDriver.release` and `dispatch`, and back through `onEnded` and `WriteMachine`, with no search.
**`WriteAttempts.effect` decides the outcome.** Every way to `Failed`, `Withdrawn` or a resend asks it through `allow`. A success goes straight to `Applied`, and `WriteDriver.change` then checks that against it.
`WriteDriver` was the hard part, at 1,000 lines, most of them about waiting for workers and limits.

## Files as people save them

Each sample was saved again with other line ends, encodings, spaces and quotes, and read by the product.

| Sample | Variants | Misread |
| --- | --- | --- |
| A route, in a nested folder for `apply -R` | 31 | None. Eight were refused, each with its cause. |
| A coordinator's config with five variables | 31 | None. Ten were refused, each with its cause. |
| A node's token file; the command line's; a secret | 10 each | None. The empty ones were refused. |

What was misread came from writing the files as an operator would: [a comment, or a variable's name, became the root token](bugs/guessable-root-token.md).

## The manual's limits

Five limits in the guides can give a wrong answer, a leak, a needless doubt or a long wait under the defaults, and had no row among [the known issues](../docs/known-issues.md). Each has one now, and a marked test:
a POST that is answered from memory, a copy that no shard sees, a dead worker's job, an empty 2xx under an HTML type, and the wait above.
