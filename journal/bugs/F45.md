# F45. After a restore, a late resolve started a key's window afresh

Found by a tester of the operator's tools. It is what remained of [G4](G4.md).

- **Showed.** A restored write was resolved as applied long after its window, and a new incident's page was swallowed.
- **Cause.** Nobody knew when the old cluster had last sent it, so the receipt had the time of the resolve.
- **Fix.** The old cluster had stopped by the time of the restore, so that counts as its last release.
- **Test.** `RestoreTest.aKeysWindowRunsFromTheRestoreAndNotFromAResolve`, which failed before.
- **Case.** The finder's script holds, 1 run of 1.
