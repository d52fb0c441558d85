# G8. A very deep value ended its leader

Found by the tester of commit and rollback.

- **Showed.** Leaders gave up several times before the step failed.
- **Cause.** The value was converted to JSON by recursion, outside the guard against a full stack.
- **Fix.** The tariff, which already walks each value, fails one of more than 400 levels. So the result does not depend on the size of a stack.
- **Test.** `HugeValuesTest`, which failed without that bound. The original case holds.
