# A large result was lost from the history files

**Found** by a fault run's restore, a quarter of an hour after history files came in. No release had it. A `GET` gave 200, and its body broke off at the workflow's `output`.

**Cause.** A value over 32 KiB is logged after the record that holds its stand-in. The table of contents was stored at the ending, and so lacked the result.
The copy on the heap had it, which hid the loss until a restart, or until 64 more workflows had ended. Our tests had large inputs and steps, and no large result.

**Fix.** Tables of contents are stored last in their batch. `HistoryFilesTest.aLargeResultOutlastsARestartAndThenExpires` failed before.
