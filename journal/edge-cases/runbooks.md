# Runbooks and expressions

## Inputs

An input is a type, or an object with `type` and any of `default`, `enum` and `description`. The types are `string`,
`integer`, `number`, `boolean`, `list`, `object` and `any`. An input with no default is required; `default: null` makes it
optional. If it is not given, `input.?name`, `input[?name]`, `has(input.name)` and `name in input` find it absent, while `input.name`, and `input` as a whole, give the `null`.
A `null` that the caller gives is a value.
A default is used as it stands, so it cannot hold a placeholder. Nothing is converted, so `"3"` is not an `integer`, but an `enum` takes `1` for `1.0`. Once a runbook declares inputs it refuses any others, so a
misspelt name cannot leave a default in force.

## Carrying on for each item

By default the first item that fails ends its `for_each`: the later writes are not sent, and with `on_error: continue` the whole step reads
as `null`. With `on_item_error: continue` every item is tried, and the output has a row for each, in order:

```json
[{"index": 0, "item": "cart-1", "status": "completed", "output": {"lines": 12}, "error": null},
 {"index": 1, "item": "cart-2", "status": "failed", "output": null, "error": "HTTP 404"}]
```

So `steps.logs.filter(r, r.status == 'failed').map(r, r.item)` lists the items that failed. The step itself completes, even if they all did, and its
`error` counts them. An item whose arguments cannot be evaluated fails too, and has `null` in the step's `args`. A resume does not try a failed item again.

job-failed uses both this and `end`.

A `for_each` that fails or is cancelled names in its `error` any items that it had carried on past in doubt.

A write in doubt still waits for a person. With `on_doubt: continue` its row's status is `in_doubt`, and the other rows stay readable.

## Writes side by side

Writes go one at a time, since their order may be the point. Where it is not, list up to 100 under `together`, or give a `for_each` an `at_once`:

```yaml
kind: runbook
name: wake-everyone
steps:
  - together:
      - {id: owner, tool: page, args: {team: "${{ input.team }}"}}
      - {id: boss, tool: page, if: input.severe, args: {team: managers}}
  - {id: others, tool: page, for_each: input.neighbours, at_once: 5, args: {team: "${{ item }}"}}
```

A `together` has no other field. Its members are writes with no `for_each`, and read only the steps before it. Each batch of an `at_once` is like one `together`.
Every member is tried, and none waits for another's key, hold, limit or doubt. Their entries appear in written order once all are settled.

| If | Then |
| --- | --- |
| A member fails, or cannot be evaluated | The others go on. Then the workflow fails, unless the member has `on_error: continue`. No later batch is sent, unless the step has `on_item_error: continue`. |
| Several are in doubt | `doubts` lists them. Resolve each by itself, and an item with its `index`. |
| A cancel or the deadline comes | Members that have not left are stopped. If any has left, those are `failed`, with an `error` that says that they were not sent. |
| The workflow is resumed | The failed and the unsent are sent, but none that was applied or carried on. |
| The mode is `serial`, as in `forkline test` | The next leaves once the last is settled or in doubt. |

A failed `at_once` shows each reply at its item's index, and its `error` names the items that failed.

## A step's own limits

A read with `on_error: continue` or `on_item_error: continue` is one that the workflow can do without, so it is retried for only 15 s unless the step or its tool
sets `retry_for`. That time never cuts an open attempt, and leaves out any wait at the tool's limits. To bound a tool that hangs, also
give the step a `timeout`. Writes keep their tool's `retry_for` unless the step sets one.

A `timeout` that is shorter than the tool's ends only the step's wait. The call keeps its place under `max_concurrency` until its
reply or the tool's own time-out, because the tool may still be working on it. A command's read is killed sooner if another needs its place under `at_once`.

| After the step's shorter `timeout` | What happens |
| --- | --- |
| A read | Its late reply is dropped, and it is retried. If the retry is still queued behind that call when `retry_for` ends, the step fails. |
| A write whose tool deduplicates | It is sent again with the same key, while `retry_for` and the tool's window last. If its own attempts still hold all the tool's places when `retry_for` ends, it is in doubt. |
| Any other write | It is in doubt. A later reply settles the doubt, unless it is a final refusal. |

## Shared keys

Forty alerts for one outage should page once. Of the workflows that give a tool the same `idempotency_key`, one sends the write. The
others commit its reply, with its id as `shared_from` and the `args` that it really sent. The tool need not deduplicate.

A key is text with placeholders. One that only looks computed, such as `input.service` or `{{ input.service }}`, is refused, and so is such an item in a `for_each`'s list. To mean that text, write `${{ 'input.service' }}`.

In a `for_each`, items with equal keys share one write too. So if the arguments read `item` or `index`, the key must read one of them.
A step whose key would have a `null` written into it fails unsent, since all that lack the value would share one write. Give it a stand-in: `${{ input.?host.orValue(workflow.id) }}`.

| The write | The key |
| --- | --- |
| Takes effect | Holds for its sender's `idempotency_window` from then, whatever a sharer declares. If a person resolves it as applied, that is from the last moment at which an attempt can have arrived: about a minute after its time-out, or two after many attempts. |
| Takes effect at a time that a fault hides, as when a node is paused or the write is resent | Is shared only while its window surely lasts. A later workflow waits until the window is surely over, which takes about as long as that fault did, and sends its own write. |
| Fails, or is cancelled before it is sent | Goes to the next workflow that waits for it. |
| Is in doubt | Does not expire. All who share it show the doubt, and one `resolve` settles it for all. A sender that has carried on is listed with those in doubt, also once it has ended. |

## Expressions

Expressions are CEL. A string that is exactly one `${{ }}` takes the value's JSON type. In any other
string the values are put into the text: strings bare, and the rest as JSON. A `>` or `|` block that holds one placeholder and
nothing else gives its value too. Write `${{ '${{' }}` for those three characters. A placeholder inside an expression's string is refused:
write `input.env != 'prod'`, not `'${{ input.env }}' != 'prod'`.

| Variable | Value | Where |
| --- | --- | --- |
| `input` | The workflow's input, with its defaults. | everywhere |
| `steps.<id>` | An earlier step's output. In a notice, a step that was not reached is `null`. | everywhere |
| `workflow.id`, `workflow.started_at` | The id, and the recorded start as a timestamp, which is that of its preparation if it adopted one. There is no clock, so use this to pin a query's time. | everywhere |
| `item`, `index` | The current item, and its place in the list from 0. | `args` and `idempotency_key`, with `for_each` |
| `index`, `rounds` | The round's number from 0, and the earlier rounds. | a `repeat` |
| `output` | The latest reply. | `until`, `undo` |
| `workflow.status` | `completed`, `failed` or `cancelled`. | `on_end` |
| `failure.step`, `failure.reason` | The step at fault, and why. In `on_failure`, the reason is the workflow's whole error. | notices |

| To | Write |
| --- | --- |
| Test whether a step ran, if its output is never `null` | `steps.upstream != null` |
| Test for a key, or fall back | `has(steps.a.owner)`, `steps.a.?owner.name.orValue('nobody')` |
| Leave an argument out if there is no value | `limit: ${{ input.?limit }}` |
| Compare a Prometheus sample | `double(steps.q.data.result[0].value[1]) > 0.5` |
| Pick from a list | `steps.a.pods.filter(p, !p.ready).map(p, p.name)` |
| Get RFC 3339 text, or Unix seconds | `workflow.started_at - duration('1h')`, `int(workflow.started_at)` |
| Put a value in a PromQL or LogQL string | `up{job=${{ strings.quote(input.job) }}}` |
| Round a time down, so that workflows ask the same query | `workflow.started_at.floor(duration('1m'))` |
| Read JSON that is inside text, or one value from each line | `json.decode(steps.a.line).pod`, `json.decodeLines(steps.a.log)` |
| Put a value in text as JSON | `json.encode(steps.a.labels)` |
| Shorten a long key, as 64 hexadecimal digits | `hash.sha256(input.key)` |
| Match a regular expression | `steps.a.line.matches(r'\bOOM\b')` |
| Cut text | `regex.extract(steps.a.line, 'pod=([a-z0-9-]+)').orValue('')` |

CEL's standard functions and macros are there, with its string, math, optional, list (but not `lists.range`), `cel.bind` and
`base64` extensions, `regex.extract` and `regex.extractAll`. `timestamp()` also takes the offsets `+0100` and `+01`, and `duration()` takes days, as in `1d12h`.

- `?.`, `[?]` and `has()` forgive a key or an item that is missing, and `null`. To ask text, a number or a list for a key is an error,
  so a sign-in page never passes for an empty answer.
- `==`, `!=` and `in` compare what an optional holds, and take an empty one for `null`. So `steps.a.?state != 'healthy'` is false for a healthy service, and true if there is no `state`.
  Two optionals are equal if both are empty or hold equal values, and `type()` does not look into one.
- A `null` that a reply holds is a value: `steps.a.?owner.orValue('nobody')` gives it.
- `join` writes each item as a placeholder would.
- A loop over an object visits its keys in sorted order. No release may change the text of an `idempotency_key`, so there an object that the expression itself builds keeps its written order. If a write with a key, a step that it depends on, or one of their tools has such a loop, or a `split` with a negative limit, the whole workflow keeps that order, and the older `split`.
- An expression that cannot be evaluated on real values fails its step, with an error that quotes it. In `output`, it fails the workflow.

## Numbers

- Integers are exact to 64 bits, and overflow is an error. Larger ones can be compared and passed on, but not calculated with.
- Numbers compare by their exact values, so `7 == 7.0` and `-0.0 == 0`.
- Arithmetic on an integer and a fraction gives a fraction. On two integers it gives an integer, so `7 / 2` is 3.
- `math.ceil`, `floor`, `round` and `trunc` take either kind and give a fraction. Put `int()` around them for a tool that wants `3` and not `3.0`.
- A Prometheus sample is text, so convert it with `double()` first. `math.greatest` and `math.least` refuse text.
- `double()` takes decimal text and `NaN`, `+Inf` and `-Inf`, and `int()` takes digits. Space around them is dropped. Other text, such as `30d`, is an error.

These comparisons are errors where exact numbers would give another answer, and only there. `forkline validate` warns of those that may be.

| Comparing | Fails, for example | For numbers | For the other meaning |
| --- | --- | --- | --- |
| A number with decimal text, by `==`, `!=`, `in` or `distinct` | `"0" == 0` | `double(up) == 0` | `up == '0'` |
| The order of decimal texts, also by `sort` or `sortBy` | `"120" > "9"` | `double(a) > double(b)` | `string(a) > string(b)`, `sortBy(r, string(r.id))` |
| A quotient of integers, also by `sortBy`, `math.greatest` or `math.least` | `7 / 50 * 100 > 5`, `150 / 60 > 2` | `double(a) / b` | `int(a / b)` |

These plainly ask for whole division, and need no `int()`:

| Meaning | Spelling |
| --- | --- |
| Which unit it is: `==`, `!=` or `in` with integers, where the divisor is a constant | `seconds / 60 == 2`, `status / 100 in [4, 5]` |
| Round down to a multiple | `n / k * k` |
| Round up | `(n + k - 1) / k`, `(n + 9) / 10`, `(n - 1) / k + 1` |
| A majority | `n / 2 + 1` |
| A digit, or an index | `n / 10 % 10`, `rows[n / 2]` |

A quotient is followed only within its expression. One that a tool's `output` has cut is a plain integer to later steps, so `validate` warns of `a / b * 100` wherever it stands.

Fractions follow IEEE 754. Prometheus gives `NaN` for a ratio with no traffic, so it is worth knowing what becomes of one:

| With NaN | Result |
| --- | --- |
| `<`, `<=`, `==`, `>=`, `>`, `in` | False. Only `!=` is true. |
| Arithmetic, `math.greatest`, `math.least` | NaN. |
| `sort`, `sortBy` | An error, since no place would be right. Leave it out first: `.filter(s, !math.isNaN(double(s.value[1])))`. |
| In text, or in `string()` | `NaN`. The infinities are `+Inf` and `-Inf`. |
| As a JSON number, in `args` or `output` | An error, as for the infinities, since JSON has no such number. |

## Masked values

A worker takes the call's secrets out of each reply. With the secret `elastic`, a reply that names `elasticsearch-2` is
shown with `[secret]search-2`. That text is not the truth, so an expression that reads it fails, and it never goes into arguments, a shared key or
a workflow's output. The cure is a secret that is long and random.

- The rest of the reply stays readable, and so does a reply that itself says `[secret]`.
- A masked value can be counted, tested for presence or `null`, and carried along by `filter`, `for_each` or a tool's `output`.
- To pass on a whole object or list is to read all of it.
- A key can be masked too. To look up a key that it might have been is an error.
- A tool's `outcome` sees the true reply, since only its verdict leaves the worker.
- An error that quotes a reply shows `[secret]`. As `failure.reason` or a row's `error`, it can still be put in a text for a person, with `+`, `join` or `format`. To search or cut it is an error.

## Stored definitions and running workflows

A definition that an earlier release accepted still loads. If it has a mistake that would now be refused, the step that meets it fails unsent, and says why.
A workflow that began before its cluster's upgrade had ended keeps the earlier release's meaning of its expressions, also when it is resumed. Only a comparison that would give a wrong answer fails there too.
