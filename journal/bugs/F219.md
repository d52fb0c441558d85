# F219. After an upgrade, equal items were all taken for the first

Found by a tester of the operator's tools. It came with the fixes of [F74](F74.md) and [F409](F409.md).

- **Showed.** A list put critical alerts first, and its key read `index`. It ran on `[a]` before the upgrade, and on `[a, a, b]` after it. The writes under `a/1` and `a/2` were both taken for `a/0`, with no fault.
- **Cause.** Where a list's items had moved, `FormerKeys` gave each the first former place of an equal item.
- **Fix.** An item that its list holds more than once keeps its own place in the inferred key. One that is there once still pairs with its former place, and needs equal arguments.
- **Not chosen.** Pairing the nth copy with the nth former copy repeats nothing. But it still takes `a/1` for `a/0`, and nothing tells which copy that page was for.
- **Test.** `KeyAcrossReleasesTest.equalItemsThatMoveAreNotTakenForTheFirstOfThem` and two rows of `FormerKeysTest.ofAnItem`, which failed before.
- **Case.** From the second release, the finder's script lost both writes before the fix and holds with it, 1 run each.
- **Cost.** If the upgrade moves such copies and the key reads `index`, their writes can repeat once.
