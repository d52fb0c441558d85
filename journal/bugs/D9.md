# D9. A replica that cannot write its vote as it takes over stays a candidate

Found by the tester of disks, a model.

It is [S8](S8.md) by another path, with the same fix and test.

- **Case.** `disks/no-inodes-at-a-vote.mjs` held.
