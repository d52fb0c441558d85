# F71. A key's former spelling swallowed the pages of other keys

Found by a tester of the fixes. It came with [F22](F22.md).

- **Showed.** With `input.?region.orValue(input.zone)` in a key, one zone paged before the upgrade. After it, two other zones shared that page, for its whole window.
- **Cause.** The original dialect gives all of them `null`, and any receipt under a former spelling counted. We had known that, and wrongly took one window of the old behaviour for harmless.
- **Fix.** A former spelling counts outright only where it tells the revised one: a fraction's exponent. A lone `null` [does not](F220.md). Otherwise only a receipt with equal arguments does. Items of a list are no longer paired across dialects.
- **Case.** The finder's script holds, 1 run of 1.
- **Test.** Three stories in `KeyAcrossReleasesTest`, which fail with the fix taken out.
- **Cost.** Under such a key a page can repeat once at the upgrade, if its arguments differ. That is part of [F74](F74.md).
