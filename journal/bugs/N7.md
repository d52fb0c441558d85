# N7. Smaller faults of the clients

Found by the tester of clients, a model.

- **How it showed.** A route back to a mended runbook paged nobody. A resolve failed a sharer, and counted sharers as refused. A listing skipped a workflow. `test` passed a lost notice, and took one page for all. Half a surrogate pair became `?`. An upgrade with `Expect` hung. Each delivery over HTTP/2 logged an error. `--retry-for` was passed.
- **Cause.** Each had its own.
- **Fix.** The id is numbered. The state has `needed_by_sharers`, and a bulk resolve asks once for each write. A cursor carries checksums of up to 500 rows of its first part. `Trial` and `Cast` go on to the end. Bodies are encoded by Jackson. `UpgradeGuard` declines that upgrade. Later tries keep to the patience. `Prefix` keeps a read's mended url when its effect changes too.
- **Test.** `WebhookTest`, `BulkTest`, `MovingListTest`, `TestCommandTest`, `ClusterTest`, `BadClientsTest`. The logged error has only its case.
- **Case.** The clients' `small-untruths` failed twice: first in three checks, and then only in the one about `Prefix`, which was mended afterwards; `ChangedEffectTest` failed before that and passes now. A third run holds. The five rows about writes were run again after the later fixes, and hold.
- **Cost.** A cursor can have 4 KB.
- **What went wrong on the way.** At first every keyed step of a tool counted as a sharer, and the case failed: a runbook with another key blocked a bulk resolve. `KeyShape` now compares the text around the placeholders.
