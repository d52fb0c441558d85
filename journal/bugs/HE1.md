# HE1. One workflow's step ended one coordinator after another

Found by the tester of stress.

- **Showed.** A write was given twelve replies of 3.7 MB, made of tiny nested objects. Each new leader evaluated it, and ran out of its 1 GiB.
- **Cause.** The step's limits count text and work. A tree took 34 times its text, CEL's copy of it as much again, and the 4 MiB of the arguments were checked only after all twelve had been parsed. Nothing bounded evaluations together.
- **Fix.** No result, cost or error text of a valid step changes, so leaders of two releases agree.

| Change | What it bounds |
| --- | --- |
| `Rendering` adds up a lower bound of the text as it goes. | The case stops at its second reply. |
| CEL sees lists and objects as views, not as copies. | `[steps.a, steps.b, ...]`, which has no text until its end |
| A large value is parsed into a read-only tree, with `FewMembers` and exact lists. | The same. By the objects' layout, one with a single member takes about 60 bytes in place of 200. |
| `EvaluationRoom`: an evaluation takes room before it parses, and as it spends its budget. | Many such steps at once. They wait, and never fail for it. |
| A poll's `until` pays for its parse like any other. | It parsed on the leader's thread, outside every bound. |

- **Not chosen.** A bound on nodes would fail steps that the last release runs, and perhaps has begun.
- **Tests.** `SmallValuesTest`, `ManyOutputsTest.aTemplateStopsAtTheFirstValueThatTakesItPastItsLimit` and `EvaluationRoomTest`.
- **Cost.** Costly evaluations can queue on a small heap. A loop sorts an inner object's keys each time that it meets it. That was not timed.
- **Left.** One evaluation may still go beyond the room, by arithmetic up to about 600 MiB. So a heap well under 1 GiB is not safe from every expression.
