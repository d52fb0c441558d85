# O6. A notice in doubt outlived its workflow's history

Found by following the manual.

- **How it showed.** After a restore it was listed, but `get` and `resolve` got 410.
- **Cause.** Expiry dropped a workflow that still had a stored write.
- **Fix.** Both marks of expiry pass over such a workflow. Its ending stays behind them, and a later round drops it once the write is gone.
- **Test.** `ExpiryTest`. It fails with the fix taken out.
- **Case.** `restored-notice-outlives-history` holds, 1 run of 1.
- **Cost.** Up to three more seeks for each workflow that expires. A history that an older release has dropped is gone.
- **What went wrong on the way.** Moving the ending to the queue's tail was written first, and dropped: listings rely on the queue being in the order of time.
