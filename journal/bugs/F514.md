# F514. Two more comments swallowed text

Found by a model that tried 39 slips of the kinds of [H1](H1.md), [H2](H2.md), [H6](H6.md) and [H9](H9.md) in each of the 9 fields that hold a bare expression, or 15 that hold text.

- **Showed.** In a `>` block, a line that ended with a bare `//` hid the next one. A plain text that was wrapped before `#${{ input.ticket }}` lost its end.
- **Cause.** The hidden words were found whole on a line, and so passed for the comment's own. And only the value's own line was searched for a `#`.
- **Fix.** A comment's words must follow a `//` on their line. A `#${{` that starts the next line is refused.
- **Test.** Two rows of `LostTextTest`, which failed before.
- **What went wrong.** The first fix refused a harmless comment with a wide space after `//`, as a tester of the fixes saw. A third row shows that.
- **Left as YAML's own.** `#word` on the next line, or after a number or a condition, is how people comment. `&word` at the start of a text is an anchor.
- **Left as CEL's own.** Some 170 expressions were also tried in both dialects. `<` and `sort` order numbers in text by their letters, and `type()` and a comparison of two optionals do not look into them. The manual now says so. `indexOf('', n)` past the end is now an error, where it gave `n`.
