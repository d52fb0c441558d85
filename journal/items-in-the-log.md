# A for_each logs each item once

A workflow's progress held the finished items of its `for_each` write, and was logged whole after each. A review measured 2.0 GB of
log for 1,000 replies of 4 KB.

| Option | Why not, or why |
| --- | --- |
| Store each item under a key of its own | Expiry, resume, loading and backups would each need to know of a new kind of record. |
| Log the new items beside a progress without any, and join the two before a store sees them | Chosen. The stored layout is unchanged, and one function serves both stores and the simulator's oracle. |

The trap is that a later progress replaces an earlier one within a batch. So items travel in a fact that nothing replaces, and it says how many of the
earlier ones to keep. That also covers a format that rises in the middle of a step, and the items that a resume inherits.

The same 1,000 replies now log 9.2 MB in `ItemLogTest`: each once as an item, and once more in the step's record. A replica still keeps a live workflow's items on its heap.
