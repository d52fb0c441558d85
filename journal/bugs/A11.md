# A11. Any tenant could erase the audit trail

Found by a review of that code, by a model.

- **How it showed.** 11,200 empty bulk cancels pushed out every other entry.
- **Cause.** One list dropped its oldest entry, whoever had filled it.
- **Fix.** A bulk request that changes nothing is not noted. From format 3, by a mark in the logged command, the oldest entry of the namespace with most goes.
- **Test.** `AuditTrailTest`, `BulkTest`.
- **Case.** `tenant-erases-audit` holds.
- **Cost.** A namespace gives way only once it has over 1,000 entries, so that it can still tell its own repeats. In a full trail, a tenant can therefore push out up to 1,000 of the oldest, and more only of a namespace that has more than itself.
