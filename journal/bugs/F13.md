# F13. An upgrade from the first release changed the text of a shared key

Found by the second tester of the operator's tools.

- **Showed.** A key made with `string()` of a large fraction was shared before the upgrade, and paged again after it, within its window.
- **Cause.** The first release wrote such a number with an exponent, and the second does not.
- **Fix.** That of [F22](F22.md), with a third dialect that leaves `string()` to the library. It is what a key is claimed in while the cluster has format 1, so leaders of both releases agree.
- **Test.** `KeyAcrossReleasesTest`, which was marked as failing before. That dialect first left comparisons to the library too. It then matched the first release's own jar in 43 of 48 expressions, and in the other five one of the two fails. Those were taken out again with [F71](F71.md), since their old results are coarser. The finder's script waits for format 2, so it broke on today's code. Made to wait for format 3, it holds, 1 run of 1. This also settles the lead about `string()` of a large fraction; [F74](F74.md) has those in an `output` or a list.
- **Limit.** Under format 2 a key is spelt as the second release spells it, so an upgrade that stops there still repeats such a write.
