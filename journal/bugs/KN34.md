# KN34: after a restore, a held write was put to a person although the old cluster had made it

It was left over from [F321](F321.md), and had become a stated limit.

- **Cause.** When a key passes on, its old receipt is kept under its holder's name. A step that was held has never heard that name.
- **Fix.** A receipt of the old cluster is also kept under a fixed name, for as long as it would have been kept anyway. A claim whose turn came before the restore looks there.
- **Left.** A receipt goes when its window ends, or a day after a doubt about it was settled. A write that is held past that is still put to a person, since nothing is then known.
- **Test.** `RestoreTest.evenIfANewWriteHasTakenTheKeySince`. It had been changed to expect the doubt, and expects the shared reply again, which failed before.
- **Cost.** One more record for each such key.
