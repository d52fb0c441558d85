# F94. `applied` with `send_rest` at a sharer sent that very write

Found by a tester of the operator's tools.

- **Showed.** A restored cluster was released after a key's window had passed. A sharer's doubt was resolved as applied, and the sharer then sent the page itself.
- **Cause.** The restore's hold ended its wait, so it counted as a later page and got the key. `send_rest` then covered that write too.
- **Fix.** A claim whose turn came in the old cluster waits from the restore. After `applied`, `send_rest` covers only the writes that follow its step's own.
- **Test.** Two stories in `SendRestTest`, which fail without the fix.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** A workflow that came to the key only after its window is asked about its own write.
