# F95. A `send_rest` that reached a sharer late dropped its next write

Found by a tester of the fixes. It came with [F87](F87.md).

- **Showed.** A coordinator was paused as it passed the word on. The sharer's next write, with `on_doubt: continue`, was never sent, and its workflow completed.
- **Cause.** That write had already asked for a decision when its workflow was cleared, and a cleared workflow could carry on past a restore's doubt.
- **Fix.** No step carries on past a restore's doubt.
- **Test.** `SendRestTest.oneThatComesAfterTheNextWriteHasAskedDoesNotDropIt`, which fails without the fix.
- **Case.** The finder's script holds, 1 run of 1.
- **Cost.** After such a fault that write needs a word of its own. A new workflow that shares a restored key's doubt now waits too, although it has `on_doubt: continue`. It still sends its `on_doubt` notice.
