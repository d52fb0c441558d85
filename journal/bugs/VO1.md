# VO1: the upgrade changed a shared key, which paged again

Found by the tester of the operator's tools. It came from our fix of [WI14](WI14.md), and was never released.

- **Showed.** A key read a tool's `output`, or a `for_each` item, that loops over an object in braces. After the upgrade its text was sorted, and the page left again within its window.
- **Cause.** Only the key's own expression kept the second dialect. What it read had the third.
- **Fix.** `KeyDialect` follows a key back through its list, the steps that it reads and their tools. If the third dialect could change any of those, a new workflow gets the second.
- **Test.** `KeysOfAnUpgradeTest`. Five of its six stories failed before, and the sixth is the control.
- **Cost.** In such a workflow, other loops keep their written order too, as they did in 76b0e516.
- **Not chosen.** A dialect for each step, which every call and guess would have to carry. Or to ask a person, as for keys of 0.1, where no doubt is needed.
