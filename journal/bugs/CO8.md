# CO8: items were numbered in two ways

- **Found by** the tester of the console.
- **Showed.** The dialog said "at index 2", and the record "resolved item 3".
- **Cause.** Errors and `--index` count from 0. Three texts added 1.
- **Fix.** The console and `forkline get` give the index.
- **Test.** `SideBySideTest.anItemHasOneNumber`. `TruthTest` expects the new texts.
- **Cost.** None.
