# U12. An item's error carried `[secret]` into a write

Found by trying the product as a new user would.

- **Showed.** The node `[secret]search-2` was drained.
- **Cause.** A row's error is plain text.
- **Fix.** In the [revised dialect](../dialects.md), an error that shows a mask, in a row or as `failure.reason`, can be put into a text, but not searched or cut. Nothing stored changes.
- **Test.** `DialectsTest` asserts the old value and the new one side by side. The original case holds.
- **Also.** `==` on such an error is not refused.
