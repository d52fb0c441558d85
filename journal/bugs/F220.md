# F220. After an upgrade, one fallback's write was taken for another's

Found by a tester of the operator's tools. It is the exception that the fix of [F71](F71.md) left.

- **Showed.** Two runbooks gave one tool keys that ended in `input.?team.orValue('dba')` and `input.?team.orValue('sre')`. The first paged before the upgrade. After it, the second shared that page, and its own, with other arguments, was never sent.
- **Cause.** The original dialect gives `null` for both. `KeySpeller` held that a lone `null` tells the revised value, which is so only within one expression. A key belongs to its tool, across runbooks.
- **Fix.** The exception is gone. Such a former spelling needs equal arguments, like any coarser one.
- **Test.** `KeyAcrossReleasesTest.aFallbackTakesNoOtherFallbacksPage`, which failed before. `aSpellingThatIsNoCoarserHoldsWhateverTheArguments` demanded the exception, and now uses a fraction's exponent. Its former story is `aFallbackHoldsForOtherArgumentsOfTheSameKey`, marked as failing under F74.
- **Case.** The finder's script lost the page before the fix, 1 run from the second release. With it, the script holds from both releases, 1 run each, and an added repeat with equal arguments is still shared.
- **Cost.** The key of [F22](F22.md) can repeat its write once at the upgrade if the arguments differ, also where they differ only by reading that fallback. That is the first open form of [F74](F74.md): the stored digest does not say which fallback it stood for.
- **Limit.** Two fallbacks' writes with equal arguments are still taken for one within that window, as the earlier releases took them.
- **In the end.** The inference is gone, with the classes and tests named above. [A person decides](../older-keys.md), which `KeyAcrossReleasesTest` checks.
