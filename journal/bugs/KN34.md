# KN34: after a restore, a held write was put to a person although the old cluster had made it

It was left over from [F321](F321.md), and had become a stated limit.

- **Cause.** When a key passes on, its old receipt is kept under its holder's name. A step that was held has never heard that name.
- **Fix.** A receipt of the old cluster is also kept under a fixed name, for as long as it would have been kept anyway. A claim whose turn came before the restore looks there.
- **Missed at first.** A receipt goes when its window ends, and a hold can last longer. From format 5, a restored step that is held asks its key's shard for such a receipt at once, and for nothing else (`RestoreTest.itTakesThatReceiptWhileItIsHeldSinceTheKeyMayBeForgotten`). To keep receipts longer would only have moved the edge. If the window ends before the restored cluster runs, the write may be put to a person like any other that it restores.
- **Test.** `RestoreTest.evenIfANewWriteHasTakenTheKeySince`. It had been changed to expect the doubt, and expects the shared reply again, which failed before.
- **Cost.** One more record for each such key.
