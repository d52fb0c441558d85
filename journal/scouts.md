# Scouts

## The problem

Reads behind a write or a wait cannot start early. Where their values are new, nothing can guess them either, so they ran one after another: `aftermath` gained 1.00, and `remedy` 1.03.

## The design

A scout is an ordinary `ReadCall` under a version whose round is -1. No turn asks for that name, so the commit rule needs no new case, and the guard, pauses, seals and adoption all work as they did.
The other option was a second kind of call, with its own attempts. It would have repeated all of those, and was not built.

The planner already grew forks for steps behind a barrier, and only did not start them. A scout is such a fork, sent anyway. Its reply raises the odds of one value, as the latest reply does, and the next tree grows on from there.
So what the predictor knows is not scouted, and a chain's last read is not either.

| Question | Answer |
| --- | --- |
| What is one worth? | Its fork's odds, times the odds that it adds, times the least of: its own time, the chain behind it, and the time until the barrier ends. |
| When does it leave? | Two lengths of its chain before the barrier should end. A workflow that sleeps gets its planner back for the last 30 s. |
| How far is it believed? | `GlimpseRecord` counts how often such replies held beyond the predictor's odds, for each facet. It begins at 0.8. |
| What may it pass? | Only the kinds of step that `Ordering.letsScoutsPass` names. Any other must have had its turn, even if it is sure to be skipped. |

| It meets | Then |
| --- | --- |
| A cancel, a deadline, an undoing | No plan is made, so none leaves. |
| A hold, a doubt, a shared key | It may have left. Its reply stays a guess, however old. |
| A dry run | None is sent. |
| A new leader, a resume, a restore, growth | No log says what was scouted. Every read carries `no-cache`, and a new leader allows for scouts and hints among the copies that it cannot see (`InheritedReads`). |
| An upgrade | None until it has ended. |
| A tool that rejects a copy of a running query | A scout is an extra call like any other, so a read that is rejected beside it is tried again. Scouts had a rule of their own, which spared a 404 that wait. It went when they joined 0.4, and with it a rejection's `grounds`. |
| A cache | [No GET or job is scouted](bugs/scout-through-nginx.md) unless its tool is `uncached`, and no shared tool. Any other step waits until a reply has shown no cache, which a worker of 0.3 cannot tell. |

## Figures

`forkline lab NAME --coordinators 3`, seed 1, one run each: times shorter than `parallel` at p50 / p99, with the calls.

| | `aftermath` | `remedy` | `remedy-advised` | `remedy-prepared` |
| --- | --- | --- | --- | --- |
| Before | 1.00 / 1.00, 1.01 | 1.03 / 1.03, 1.03 | 1.34 / 1.06, 1.04 | 2.39 / 1.21, 1.05 |
| Scouts, at the price of a guess | 1.00 / 1.00, 1.01 | 1.10 / 1.03, 1.12 | 1.34 / 1.07, 1.09 | 2.48 / 1.27, 1.18 |
| Without the surcharge for a poor predictor | 1.39 / 1.22, 1.70 | 1.10 / 1.04, 1.12 | 1.34 / 1.07, 1.09 | |

The second row surprised us. No guess in `aftermath` was right, so the price had risen beyond any scout, and nothing could bring it down.

In 0.4 a cold cluster gains later. With `LabTest`'s setup (10 a second, seed 1, one run each), `aftermath` was 1.17 times as quick as the serial run after 60 s of warm-up, against 1.44 at 59afbeb3. After 200 s both gave 1.46. The loss came with the fixes of release 0.3, from [writes that wait for proof of room](proving-room-sooner.md).

A first version also scouted on the predictor's poor guess while the scout before it was still open. A fork now waits for that reply.
