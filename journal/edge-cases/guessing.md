# Guessing, sharing and preparing

## What is guessed

Only what a later read asks of an output, and separately for each such read:

```yaml
- {id: errors, tool: logs, args: {service: "${{ input.service }}"}}
- id: upstream
  tool: logs
  if: steps.errors.hits > 100                          # guessed: true or false, not the count
  args: {service: "${{ steps.errors.culprit }}"}       # guessed: the name
- id: wake
  tool: page
  args: {trace: "${{ steps.errors.request_id }}"}      # not guessed: only a write uses it
```

| The predictor learns | Example |
| --- | --- |
| The usual answers for a step, and for its arguments | `cart`'s culprit is mostly `db`. |
| Which single argument, input or earlier output matters | The zone follows `input.region`, whatever the service. |
| Which arguments to ignore | A timestamp that never repeats. |
| Echoes | `cart` gave `cart-db`, so `search` will give `search-db`. |
| Pieces of names, cut at any sign | `prod/cart-7d9f8-x2k4q` gave `logs-prod-cart`, so `edge/mail-relay-55c4b-q9z1m` will give `logs-edge-mail-relay`. |
| Stems | A new pod of `cart` has the owner that its earlier pods had. |
| Drift | A new answer takes over after three or more sightings in a row. When all answers change at once, older ones are dropped. |
| Its odds | An answer that was seen three times in four gets the odds with which such answers have come true. |

The latest reply to the same call is a guess too, whichever runbook of the namespace made it, as far as such replies have held for the step. Both must read the same small part of it. Arguments that read only `workflow`, such as a time, may differ.

It learns from real results, even while guessing is switched off. The reply to a refuted call counts only for arguments that it has hardly seen. Four times a second, coordinators share all that is new to them and a sample of the rest. Each saves what it knows in its data directory.

A guess may send one workflow's value to a read tool on behalf of another in the same namespace. Nothing crosses a namespace, and a value from one pool is never a guess for another pool's call. To keep a value out, mark it `never_guess` or make the tool a `live-read`; see tools.md.
A marked output is never part of a lesson, and is passed on only once no guess lies under the call that fetched it. It stays marked in the rows of `on_item_error: continue`. A step that takes it as an item or an argument may repeat it, so all of that step's output is marked too. In a path, `*` stands for every item or member, as in `items.*.id`.

## The price follows the gain

Guessing has to pay its way. **For each percent that it adds to the tools' time, it must make workflows a percent faster than in `parallel`.** Each coordinator measures both for each namespace. It raises the price while there is more waste than that, and lowers it while there is less, down to a floor at which a second of waste must save 70 ms.

| The traffic | What to expect, beside `parallel` |
| --- | --- |
| Guesses make workflows 1.4 times as fast | Up to 1.4 times the tool time. |
| They make them twice as fast, or more | Up to two thirds more tool time, which is the most that is aimed at once the predictor has learned. |
| Answers cannot be guessed, or keep changing | Under 2% more tool time, which goes to finding out whether that is still so. |
| Guesses are getting better, as on a new cluster | More waste than the gain so far would allow, since wasted calls teach the predictor. It ends as the accuracy levels off. |
| Guesses suddenly go bad | The price jumps to 1, where a call must save as much as it may waste. Guesses all but stop within seconds, and return as they are seen to pay. |

The price moves over a few hundred steps, or over the life of the running workflows if there are many. Waste that was allowed and not made is kept as a small credit, and a new namespace starts with it. So a short burst, or a runbook's first runs, can waste more than this. The budget bounds that.

**Idle tools get more guesses.** While a server has few calls open, waste there costs as little as a quarter of the price, and so its tools may work about twice as long as in `parallel`. The discount ends at 32 open calls, or at the most that the server has answered at once. There is none for a job, at a server that has been seen full, or for a tool that has a `max_rate` or a budget. So give a budget to each tool that is billed by the call: `forkline guessing on tool model --budget 0.5`.

| Setting (`forkline guessing`) | Effect |
| --- | --- |
| `off` | Runs like `parallel`, with no guesses and no hedges. |
| `--budget B` | No tool gets more than B wasted calls for each needed one, nor a discount for being idle. The default is 1.5. Half the budget also doubles the price, so that the best guesses get what there is. Twice the budget halves the price, and allows twice the waste for the same gain. |
| `unlimited` (API) | Starts every first guess, whatever its odds. |

## Scouts and hints

Some values are new each time, so no earlier workflow can foretell them. For those, Forkline can make a call whose reply serves only as a guess.
A *scout* needs no opt-in. It is a read's own call, made while a write, wait or poll before it has yet to end.

```text
restart       ├────────────┤
pods, scout   ├─────┤
pods, real                 ├─────┤
logs                       ├──────────┤   starts at once, on the scout's answer
```

A *hint* is a cheaper read that you name. It is sent with the step's own call, so it must be much quicker to help:

```text
- id: worst
  tool: prometheus
  args: {query: "topk(1, sum by (pod) (rate(errors_total[6h])))"}
  hint:
    tool: prometheus
    args: {query: "topk(1, sum by (pod) (rate(errors_total[15m])))"}
```

A hint can also be a small model's draft of a large one's choice. A step with `for_each` or `until` can have no hint, and one from a pool that its step does not read from is not sent.

The replies of both are never committed or shared, and their failures fail nothing. They are priced and limited like any guess, and never pass an approval, a signal or a lock.
They follow the rules for caches of any early read, so a job is scouted only if its tool is `uncached`. Any other read that does not declare that is scouted once its replies have shown no sign of a cache, which a worker of 0.3 cannot report. A tool with `share_for` is never scouted.

## Hedges

A hedge is a second attempt at a read that is still open. The first success counts, and the other attempt is waste, at the same price as a wrong guess. In a poll or a workflow with a `deadline`, the step does not wait out a hedge's `Retry-After`. A write is never hedged.

Whether a second attempt helps depends on the tool, so Forkline measures it. It lets both attempts finish, and keeps for each tool how much its hedges saved and how long they took. It does that separately for three moments:

| The hedge is sent | It pays at a tool where |
| --- | --- |
| With the first attempt, if the workflow is likely to wait for that call | The same call is sometimes quick and sometimes slow. |
| When the call is late: it has taken longer than 19 in 20 calls of its step, and twice their median | A few attempts stall. |
| When it has taken twice as long as that | Stalls are rare, or some calls are simply slow. |

Where hedges have not been seen to pay, one call in 400 gets one as a trial, and so do a tool's first few very late calls. A new tool whose calls vary also gets one trial at the start from each coordinator, and a few more if the two attempts differed. A tool whose attempts always take the same time gets no others. When a whole tool slows down, every call is late, so late hedges are also limited to one for ten needed calls.

Late hedges cover live reads, polls and each item of a `for_each` too. A step gets them once it has run two dozen times. A read that a crowded server seems to have dropped is sent again without that history.

## Tools that refuse copies

Some tools refuse a query while an equal one runs. So before a refusal fails a step, whatever its status, its leader asks every shard whether an extra or lost call had the same request open. Its namespace, the order of its arguments, its tool's name and `effect`, and its headers make no difference. A success asks nothing.

| What they find | What happens |
| --- | --- |
| No such copy, or only ones that failed in the same way | The failure stands. |
| A copy that is open | The step waits for its end, and no new extra call with that request starts. |
| One that may have been running, or a new leader that cannot tell | The read is sent again. |
| One that was lost with its worker | The read backs off and is sent again, for up to the tool's `timeout`. If its leader was lost too, that holds for every read at a tool that its workflows could have been calling. With over five coordinators, every new leader supposes so. |
| No answer from a shard | The failure does not stand until every shard answers. Meanwhile the read is sent again once in each `timeout`. |
| An upgrade from 0.3 has not ended | No shard can be asked. The read backs off and is sent again for one `timeout`. |

None of this uses `retry_for` or a poll's `for`. The shards are also asked about each refusal that is retried, within 0.4 s and while the retries go on. If an extra or lost copy can have caused it, or a shard cannot tell, its time and its pause are given back.
Under a `deadline`, a step that carries on after errors gives it a tenth of the time that is left.
A `Retry-After` that a copy may have caused, or that a new leader inherits before it has failed a step, is waited out if it ends within a minute after the step's `retry_for` would, and is otherwise passed over.
A refusal beside an attempt that left in its turn, and that the step's own `timeout` has given up, is an ordinary failed try, since a serial run would meet it too.

## Which shared call a workflow may use

Each workflow keeps its promises by its own history.

| The workflow | May use only a call that was sent |
| --- | --- |
| Has made a write, or has committed another's write under a shared key | After that step was committed, unless the write's `affects` leaves the tool out |
| Has passed a wait, an approval or a poll | After that step was committed |
| Is in a later round of an `until` | After the round before was answered |
| Is at the first round of an `until` | After the step's first look for a call |
| Calls a tool with `share_for: fresh` | After its submission |
| Was resumed | After the resume |
| Any | At most `fresh_for` before the step's turn |

Which came first is decided by messages between the coordinators, and never by comparing their clocks. Where no message proves the
order, the workflow makes its own call. So a read that directly follows a write is seldom shared.

## When a shared call goes wrong

Only a successful reply is shared. A call runs on for those who wait for it, even if its own workflow is cancelled, has guessed wrongly
or has a shorter `timeout`. A job is cancelled once no workflow wants it.

| What happens | What a waiting workflow does |
| --- | --- |
| The call fails, or its worker or its leader is lost | One of those who waited calls for the rest. After a second such failure, each calls for itself. |
| The caller's coordinator falls silent | The same, within 2 s. |
| The step's own `timeout` passes | It stops waiting, as after a failure. |
| The call is unusually slow | One of those who wait may hedge it for all. |

With a `deadline`, a step waits for a call for a tenth of the time that is left at most.
The time that a step has waited in vain counts against its `retry_for`, and it always gets an attempt of its own afterwards. So it ends no later than its
limits allow. A step with `retry_for: 0s` has no time to lose. It waits for no open call, and takes only a reply that is already on its coordinator or that comes before its own.

A workflow that waits for another's call takes no place and no token at the tool. While the tool is full, each workflow queues by its own age and
priority, and the first to get a place calls for all.

## Preparing from a client

Send the submission's body to `PUT /workflows/{id}/preparation`, which answers 202. Then submit it as usual, within a minute.

```sh
id=$(forkline run upstream-outage alertname=HighErrorRate service=cart --prepare)
forkline run upstream-outage alertname=HighErrorRate service=cart --id "$id"
```

In Java, call `workflows.prepare(id, runbook, input)` and later `workflows.submit(id, runbook, input)`.

| Case | Result |
| --- | --- |
| The runbook lacks `prepare`, or the input does not fit it | 400 |
| A `GET` before the submission | 404. The id is not taken. |
| A submission with the same id, runbook and input | It adopts the calls, open ones too. |
| Any other submission of that id, or one in `serial` mode | It runs as if nothing had been prepared. |
| The same preparation again | Nothing within 30 s. After that it starts anew. |
| The id is already taken | 202, and nothing starts. |

## A preparation gives way

It is speculation, and may be dropped at any time. The workflow then makes its own reads.

- Its calls never queue, and count against the guessing budget. They get only room for which no guess has to compete. The fewer of a runbook's
  preparations have lately been submitted, the more room they leave free. If only a third are, they use only a tool that is nearly idle. Each shard's leader learns that share for itself, which takes a few dozen preparations.
  At a server that declares no limit, and that no workflow is using, they may fill the whole window.
- It is dropped when guessing is switched off for its tools, when its node is short of time or memory, when its runbook or one of that runbook's tools changes,
  and when its shard gets a new leader.
- A shard keeps at most 2,000 preparations and 16 MiB of them. Past either bound, the namespace that holds most loses its newest.

Metrics count those that were adopted, unused and dropped, and benchmarks has the gain.
