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

## What remains

- A leader of 0.2 cannot be asked. So until the last node is upgraded, computed keys go unasked. That matters only if a key of 0.1 still holds then.
- A workflow of 0.1 with a derived key still to write cannot be resumed after the last survey, since later workflows would not ask about that key. A resume that comes between the last
  survey's answer and the entry that ends the surveys, some milliseconds, still gets through. It asks a person for itself, and a later workflow can repeat its write.
- `validate` does not list computed keys. It cannot know a cluster's past, and would warn every new user.
