# U3. A comparison with `?.` was always false

Found by trying the product as a new user would.

- **Showed.** A healthy service was paged for, and a refused write counted as applied.
- **Cause.** An optional equalled only an optional.
- **Fix.** In the [revised dialect](../dialects.md), `==`, `!=`, `in` and `distinct` take an optional for what it holds, or for `null`. That holds in a tool's expressions too.
- **Test.** `DialectsTest` asserts the old value and the new one side by side. The original case holds.
