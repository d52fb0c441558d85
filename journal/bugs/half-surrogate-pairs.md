<<<<<<< HEAD
# Half a surrogate pair became another character

JSON can spell one, and UTF-8 cannot. Values are kept as JSON text, so they were whole. Each place where a value becomes a plain text was suspect.

| Place | Before | Now |
| --- | --- | --- |
| An approval's comment, a hold's reason | Stored as U+FFFD | 400 |
| `json.decode`, and JSON inside an MCP text | Became `?` | Kept |
| `bytes()` | Became `?` | The expression fails. |
| Shared keys, inputs, outputs | Whole, since digests are over JSON | The same |
| Ids and names | ASCII only | The same |

Errors, approvals' messages and the shown text of a shared key are for people, and still show U+FFFD. Storing such texts whole would need a new encoding.

Two tests of `ExpressionsTest` failed before. The MCP text and the comment have no test of their own.
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
# Half a surrogate pair became another character

JSON can spell one, and UTF-8 cannot. Values are kept as JSON text, so they were whole. Each place where a value becomes a plain text was suspect.

| Place | Before | Now |
| --- | --- | --- |
| A submission's label, or a bulk request's | Stored or sought as U+FFFD | 400 |
| A runbook's or a route's label | Stored as U+FFFD | Left out, like one that is too long |
| A lock's key | Became `?`, so `if_busy: skip` could skip for another key | 400 |
| An approval's comment, a hold's reason | Stored as U+FFFD | 400 |
| `json.decode`, and JSON inside an MCP text | Became `?` | Kept |
| `bytes()` | Became `?` | The expression fails. |
| Shared keys, inputs, outputs, signals' bodies | Whole, since digests are over JSON | The same |
| Ids and names, those of signals too | ASCII only | The same |

Errors, approvals' messages and the shown text of a shared key are for people, and still show U+FFFD. Storing such texts whole would need a new encoding, and no query could name the label or the lock.

`LabelsTest`, `RunbookLockTest` and two tests of `ExpressionsTest` failed before. The story in `SharedKeyTest` passed before too. The MCP text has no test of its own.
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
