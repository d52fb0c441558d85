# KN42: three of 100,000 new seeds failed

The tester of the core traced them. A seed tells its story only on its own commit, so each was replayed on `76b0e516`, where it failed, and then with only the mended classes put ahead, where it passed.

| Seed | Wrong | Fix |
| --- | --- | --- |
| 90018196 | The system | [RS2](RS2.md) |
| 90098337 | The oracle. A resume inherited an item that had failed for want of a pool's worker. `PoolRules` dated the step's turn from the parent's last commit, which by then was that step's own. | It goes by the commit of the step before. |
| 90075415 | The oracle. A write's resend was due at its step's time-out, and then waited for room, which is not charged. | `RetryRules` allows for that with writes as it did with reads, and only in seeds that are short of room. |
