# Z3. A sample was compared as text

- **Showed.** `steps.q.up == 0` was false for `"0"`, and `sortBy` put `"9"` after `"120"`. The workflow completed with no page, or paged the wrong service.
- **Cause.** CEL compares a number and a text as unequal, orders texts by their letters, and drops the remainder of integers.
- **Fix.** Each [fails where exact numbers would give another answer](../numbers-and-text.md).
- **Left over, and then fixed.** The first fix checked a quotient only against fractions, so `errors / total * 100 > 5` was still false with no error.
- **Test.** `MisreadNumbersTest` and `SampleAsTextTest`.
