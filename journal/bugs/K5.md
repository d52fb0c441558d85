# K5. A write left without an argument that its step showed as sent

Found by the project's own journal, simulator and tests.

- **Showed.** With `args: ${{ input }}` and a misspelt name, a DELETE left with no filter.
- **Cause.** Names that only a placeholder gives were never checked.
- **Fix.** As for [N1](N1.md).
- **Test.** `RedefinedWriteTest.aNameThatOnlyTheInputGivesIsCheckedAndItsKeyComesFree`, which failed before. The original case holds.
