# F28. Workers refuse the reads of a shard whose majority got old disks

Found by a tester of the fixes, a model.

It is the second half of [Q2](Q2.md), found before the worker's part of that fix had landed. `LostTermsTest` shows it.

- **Case.** `old-disks-lose-a-term.mjs` held. A copy of it held too. One replica was not tried.
