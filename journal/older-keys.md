# Keys that release 0.1 spelt otherwise

## The problem

Release 0.2 mended what some expressions give, and so the text of some shared keys. It then inferred each key's former text, to find a write that was still in its window.
Every better inference brought a bug of its own: [F71](bugs/F71.md), [F74](bugs/F74.md), [F220](bugs/F220.md), [F409](bugs/F409.md). None could be right, since a stored `null` stood for `eu` in one history and for `us` in another.

## The rule

A key is its text. A **plain** one reads only literals and plain paths, also through its list and the tools' `output` (`KeyBasis`), and works as ever.
Any other is in doubt while its tool has a key of 0.1 that is open or in its window, unless that has the same text and arguments. `on_doubt: continue` does not apply.

| Case | What happens |
| --- | --- |
| The person says "applied" | The key holds for as long as the older keys do, and not for a window from the resolve. Where their ends differ, a write between them asks again. |
| A receipt of 0.1 has no exact time ([G4](bugs/G4.md)) | The same: share before the earliest end, ask before the latest, and send after it. |
| The write is cancelled, and had the text of an older key | That key is put back. |
| A workflow of 0.1 is still running | It spells its key in today's dialect, as it did under 0.2. If the key reads a value that the old rules have computed, it always asks, and its key counts as an older one. |

## Who knows whether a tool has an older key

Keys hash to any shard.

| Option | Verdict |
| --- | --- |
| Doubt every computed key for the longest window after the upgrade | Reasoned only. An older key that is in doubt never ends, and tools with none would wake people for nothing. |
| Each node looks in its own replicas | Reasoned only. With more coordinators than replicas, no node has them all. |
| Each shard tells the metadata group | Reasoned only. It needs a new kind of update, and a workflow of 0.1 can add a key at any time. |
| The key's shard asks all shards before it grants | Taken (`OlderKeys`). Once two surveys in a row find no such key and no such workflow, every shard logs that, and none asks again. |

Our first form had every cluster make that one survey. A story with a computed key then stood still, which showed that a new cluster paid for it: its first such page needed all 24 shards.
So a cluster now notes at its founding that it has no past. One that 0.2 founded, or a restored one, makes the survey once.

## What was run

| Run, on real processes, once each | Result |
| --- | --- |
| db653faf pages under a computed and a plain key; all nodes stop, and start on this build | The plain key was shared. Computed keys of that tool asked, also after a coordinator was killed, and one of another tool paged. After the window, both paged unasked. |
| 467f7b0b to this build, node by node, under 1,654 workflows with 418 computed keys | 418 pages, none twice, and no doubt. |

## Two moments in which a write could still repeat

`KeyAcrossReleasesTest` has a story for each, and both failed before their fix.

**A resume during the last survey.** It got through between a shard's answer and the entry that ends the surveys, and later workflows never asked about its key.
Now three surveys in a row must be empty. From the second on, a shard logs that it resumes no such workflow before it answers. The story tries a resume after each message.

**The upgrade itself.** A leader of 0.2 answers no survey, so this release's leaders sent computed keys unasked. Now they need proof, and wait without it.

| Proof in format 3 | Verdict |
| --- | --- |
| The cluster never ran 0.1 | 0.2 stored no sign of that. |
| The list of workflows has none of 0.1 | A key outlasts its workflow's history. |
| The node's own replicas, once each has caught up | Taken (`OlderKeysAtHand`). Format 3 makes no older key, so one look stays true. A cluster with as many replicas as coordinators waits only for that look. |

A node that lacks a shard's replica has no proof. Take two clusters that differ only in one key of 0.1 in that shard, whose history has gone: 0.2 answers every question alike
but the one for that key's exact text. So there the write waits until the upgrade ends, and its workflow says why. A doubt would have asked a person about each page of a cluster that never ran 0.1.

What a leader of 0.2 sends meanwhile is that release's own doing, and is a limit in the promises: its claim does not say whether the key is computed.

## What remains

- `validate` does not list computed keys. It cannot know a cluster's past, and would warn every new user.
