# T2. A preparation was refused by a stale catalog

Found by `bin/test` on 2 cores.

- **Showed.** 48 of 144 preparations got "There is no runbook" after its definition was answered.
- **Cause.** Only submissions and resumes asked whether the node's catalog was current.
- **Fix.** Preparations, and the cluster's own look-ups, ask too, and get 503.
- **Test.** `ShardsTest` checks only which requests ask, and does not compile without the fix. The original case holds.
