# N1. Renaming a tool's argument sent a running workflow's DELETE with no filter

Found by the tester of clients.

- **Showed.** After one `apply` of the renamed tool and runbook, an approved workflow sent `DELETE /pods`, and showed its selector as sent.
- **Cause.** A workflow keeps its runbook but takes each tool's latest definition, and unused arguments were looked for only when a definition was applied.
- **Fix.** `Delivery` checks the evaluated arguments against the definition that an attempt would use, and fails the write unsent. That holds for notices too, which are then reported as lost. Reads have their own check.
- **Test.** `RedefinedWriteTest`, which failed before. The original case holds.
- **Cost.** A stored runbook that passes an argument in vain now fails at that write.
