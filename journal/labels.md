# Labels and versions

**Problem.** Someone who knew only a service's name could not find its workflows, and a workflow did not say which version it ran. The aim was 200 ms among a million.

## With other features

Labels and the version are in the `Submission`, which never changes and which no step reads.

| Feature | Ruling |
| --- | --- |
| A cancel, deadline, hold, doubt, shared key or dry run | None changes them. An ended workflow that has left a doubt is still found. |
| A resume | It keeps both, whoever asks, and whatever the runbook says by then. |
| A preparation | Labels are ignored. Only the latest version can be prepared. |
| A restore, a growth | The lists follow from the facts, so each store makes its own. |
| An upgrade | All of it gets 503. A workflow that began meanwhile shows no new field, since an old node may have shown its end, and an ended state never changes. |
| An alert | A label that does not fit is dropped by the leader. A refusal would lose the page. A route gives only the labels that it names. |

## Where the contract is silent

| Question | Ruling |
| --- | --- |
| Who refuses an older version | The leader, after it has looked for a repeat. In the API, a retry would get 403 once someone had applied a newer one. |
| Which is the 17th | Labels that were left out do not count, but their names stay the runbook's. |
| `in-${{ input.zone }}` with no zone | Left out. Elsewhere it is `in-null`, which our first test met. |
| An older version's tools | It must fit today's. It then makes the requests that its open workflows make, so it never reads a reply that it was not written for. |
| A runbook is deleted and made again | Its numbers go on, for the last 10,000 deleted names. At first they began again, and the tester started another text by naming version 1. |

## The lists

Only the chosen options were built.

| Question | Options | Choice |
| --- | --- | --- |
| What a list holds | A whole row, which is 16 copies of up to 17 KB. Only keys. | Keys, and one lookup for each row shown. |
| Where the values are | In the keys and rows. In the history files. | The files, with a checksum in the key. Values come from inputs, and expiry does not compact the index. A row's real labels are compared before it is shown. |
| Several labels | Walk the shortest, which needs counts. Let each list jump to where the furthest is. | Jumping. A runbook's own list has the same tails, so it joins in. |
| The key's order | Namespace first, as elsewhere. Label first. | Label first, so a search of the cluster visits only namespaces that have it. |

## Measured

`rigs/bench/labels.mjs`: a million ended workflows with four labels, on three coordinators and 24 shards. Of 5,000 services the busiest has 8%. Each search was made 30 times, going round the nodes,
for a page of 50, and every row was checked. One run each, with no other load on the cluster, and the files in the page cache. Median / slowest, in ms.

| Search | Fit | 10 quiet cores, just after loading | 4 shared cores, after a restart |
| --- | --- | --- | --- |
| A rare service, which came first | 31 | 74 / 160 | 50 / 145 |
| The busiest | 81,394 | 23 / 31 | 50 / 69 |
| A label of 90%, and the rare service | 29 | 20 / 21 | 33 / 51 |
| A service and a status | 26 | 18 / 64 | 32 / 39 |
| Two common labels, a status and a runbook | 1,419 | 24 / 30 | 38 / 52 |
| Two halves that never meet | 0 | 103 / 129 | 197 / **277** |
| No filter | all | 20 / 26 | 33 / 45 |

So a search costs what any listing does. The halves are the worst case: both lists are walked whole, on one of a node's two threads for listings, and nothing bounds that but the history.

A workflow with no labels has no new row at its end, and takes 269 bytes where it took 265, for its version. Applying it took 8.3 to 12.9 µs with the version and 8.1 to 15.4 without, in five alternate rounds on shared cores, which tells no difference.
A cluster's CPU was not compared.

## What failed

A leader evaluates labels at a stretch. Each first got work in proportion to the input, and 16 nested loops over 1.6 MB then took 2 to 3 s for one submission. They now share at most what a step may do at a stretch.
