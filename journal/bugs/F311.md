# F311. A later write took a late receipt from those who still needed it

Found by a review of [F47](F47.md)'s fix. Only a story has shown it.

- **Showed.** A shared doubt was resolved as applied after its window. A later workflow took the free key, and a sharer lost its leader before it had logged the receipt. It then shared the later page or, if that was refused, sent its own.
- **Cause.** The new grant replaced the receipt in the store.
- **Fix.** A grant first copies a late receipt to a key that is named after its holder. A claim says whose doubt its step shows, and is answered from there.
- **Test.** `LateResolveTest.andThoughALaterWorkflowHasTakenTheKeyByThen`, which fails without the fix.
- **Cost.** A sent field of format 3. Such a receipt stays for its day although its key has passed on.
