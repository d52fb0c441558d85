# C5. A workflow hung at a deleted tool

Found by a review of the decision core.

- **Showed.** A workflow that had kept a limit waited for ever for a lease.
- **Cause.** The keeper's gate had the tool's last definition, with no limit, and opened no ledger.
- **Fix.** A deleted tool's gate takes on every limit that a caller, a report or a grant declares.
- **Test.** `DeletedToolTest`, which fails with that taken out. The original case holds.
- **Cost.** Workflows that kept a looser definition get the stricter limit.
- **What went wrong.** Merging only at the keeper was not enough: a third node went on reporting an unlimited share, which froze every place.
