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
