# W5. A `for_each` of writes stopped well inside its bounds

Found by a review of the worker and the links between nodes.

- **Showed.** 50 writes with 5 MB of arguments and 5 MB of replies stopped at 42, and each resume sent one more.
- **Cause.** Arguments and replies were counted together, and only after an item.
- **Fix.** Each has its own bound, and a resume past it sends nothing. A resume of over 32 MiB of items is refused, since it must fit one entry.
- **Test.** Two stories in `WriteAttemptsTest`, which failed before. The original case holds.
