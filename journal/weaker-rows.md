# Where the documents gave less than a promise

A reader of 76b0e516 listed the promises of the brief and the manual, and then each place where a page gives less.
Each such place is a bug, unless no fix is possible or it is a setting that works as documented.

| Promise | What the documents said | Verdict |
| --- | --- | --- |
| Equal to a serial run | A read may be a minute older than its turn. Shared and prepared reads are older still. | Settings that work as documented: `fresh_for`, `share_for` and `prepare`. |
| A committed step survives | History goes after 7 days, or sooner by the disk budget. | Settings that work as documented: `history` and `disk_budget`. |
