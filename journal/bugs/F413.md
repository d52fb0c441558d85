# F413. One broken link leaves unwanted jobs running

Found by a tester of the fixes. It is what remains of [F116](F116.md). **It is open.**

- **Showed.** The link between a leader and a worker was cut, and the workflows were cancelled. That worker, which other coordinators still heard, polled their jobs until the link healed.
- **Cause.** `GoBetween` relays only orders about writes, and a `Forget` is repeated only when its worker rejoins.
- **Test.** `GoBetweenTest.itAlsoTellsThatWorkerOfAReadThatNobodyWants` is expected to fail.
- **Why it is open.** No fix has been tried. The leader would have to repeat the order as well, since its first try only starts the search for a peer.
