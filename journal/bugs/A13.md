# A13. Smaller faults of the API

Found by a review of that code, by a model.

- **How it showed.** `?dry_run=true` sent the real write. A bulk item's own `outcome` was ignored, and completed workflows counted as cancelled. `hold` overlooked other namespaces. A key of 60,000 characters broke the client. A broken escape got 500. One alert of 17 MiB dropped its delivery. A runbook too large to start was accepted.
- **Cause.** Each lacked a check of its own.
- **Fix.** Routes declare their query, and bulk items their fields. Counts go by status. `ClippedStrings` lets the parser pass an oversized alert. `ProgramSize` checks both kinds of definition.
- **Test.** `MistakenRequestsTest`, `BulkTest`, `LargeBodiesTest`, `ClusterTest`, `ClientCommandsTest`.
- **Case.** The API's `small-untruths` holds.
- **Cost.** An unknown query parameter under `/v1` now gets 400.
- **What went wrong on the way.** Refusing every field in a cancel's body broke a story of the contract, and reached main for about half an hour. A cancel takes any body again, but one with `dry_run`.
