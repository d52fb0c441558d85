# F74. An upgrade still changes some shared keys

Found by a tester of the fixes. It is what remains of [F13](F13.md) and [F22](F22.md). **It is open.**

- **Showed.** A key read a field that a tool's `output` works out with `body.?severity == 'critical'`. Two workflows shared a page before the upgrade, and a third paged again within the window.
- **Cause.** Only the key's own expression is evaluated in each dialect. A tool's `output` and a list's items keep the values of the workflow's own.
- **Test.** `KeyAcrossReleasesTest.aKeyHoldsWhoseItemIsSpeltAnew` is marked as failing. A story has no worker, so it shows the bug with an item.
- **Why it is open.** A leader never sees a raw reply, so each worker would have to send, and each step to store, every dialect's output. That was not tried. For items we tried pairing the lists of two dialects, and took it out again: it can pair unrelated items. And the former text is often that of many keys, which only [equal arguments](F71.md) tell apart. A repeated page does less harm than a lost one.
