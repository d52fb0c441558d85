# The console: exact values, a live page, and a million rows

All times are from a shared 32-core machine with a load average of 170 to 360, so they are on the slow side.

## Users' values stay text

`JSON.parse` turns 9007199254740993 into 9007199254740992, and an output may be 4 MiB. We timed three ways to read an answer that holds two million numbers (Node.js 20, median of 5).

| Option | Time | Exact |
| --- | --- | --- |
| `JSON.parse` | 52 ms | No |
| `JSON.parse` with a reviver that does nothing, the least that keeping each number's source would cost | 695 ms | It could be |
| One scan that turns `input`, `args` and `output` into strings before parsing | 35 ms | Yes |

We kept the scan (`json.js`), and lay out only the first 20,000 characters. In Chromium, over 7 loads of a workflow with that output, the longest task on the main thread was 92 ms.

## Following a workflow

A long poll sends every committed output again with each answer, so we read the event stream (reasoned, not measured). That exposed a flaw in it: `status` events came only when the status changed, and two approvals in a row are both `waiting`. The page would have offered the first one for ever. They now follow any change of the state.

## A million finished workflows

Three coordinators and 24 shards on one machine held 1,000,000 completed workflows of one skipped step, 5 older ones of a rare runbook, and 5 that waited for approval. Each request was made 30 times, going round the coordinators, and a page had 50 rows.

| Request | Median / slowest just after loading (ms) | After a restart |
| --- | --- | --- |
| First page | 84 / 226 | 55 / 192 |
| A status that matches nothing | 53 / 192 | 43 / 88 |
| The rare runbook | 47 / 81 | 36 / 104 |
| A page from the middle, by cursor | 42 / 138 | 22 / 52 |
| One workflow | 16 / 55 | 10 / 40 |

After the restart, the list's rows were in the page a median of 291 ms after navigation began, and one workflow's timeline after 261 ms (7 loads each, nothing cached). We did not time an empty cluster for comparison.

## Starting, finding and reading runbooks

| Question | Choice |
| --- | --- |
| Who works out `explain` | The coordinator. It moved from the command line to `core.explain`, since a copy in JavaScript would drift. |
| Who writes a runbook's YAML | The coordinator, with the library that reads it. `VersionsTest` applies that text again, and gets the same digest. |
| A default in the form | An empty field is not sent. The form keeps values as JSON text, so a 64-bit id stays exact. |
| Whether a workflow was resumed | The page asks for its `resume_id`. In the state it would change an ended workflow, and cost a question to a second shard. |
| A search for a bare word | Up to 16 listings, one for each name that recent rows have. The index begins with the name, which keeps a list of each label in order. |

Screenshots showed two things that passing tests had not. On a phone, an id still wrapped over five lines, because a desk's column width outranked the phone's rule. And four doubts were four equal boxes, with no count.
