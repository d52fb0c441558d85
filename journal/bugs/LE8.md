# LE8: the list of all namespaces lacked workflows, and had expired ones

- **Found by** the tester of the others' leads.
- **Showed.** With over 32 namespaces in a shard, workflows that an unsettled write had kept past their time were missing. After a growth, expired ones were listed.
- **Cause.** `EndedRows.amongLatest` took the endings above the mark of history for exactly those with a history.
- **Fix.** An ending counts only if its row in the listing exists. A page that is not full at the mark is read namespace by namespace.
- **Test.** The two tests of `ExpiryTest` on the list of many namespaces.
- **Cost.** One more lookup for each ending read, and the slower way for a last page. Not timed.
- **On the way.** The first test passed without the fix while its notice was in doubt. It fails with one that is due.
