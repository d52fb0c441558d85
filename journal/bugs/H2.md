# H2. `'\bOOM\b'` never matched

Found by the tester of connectors.

- **Showed.** A page behind such a pattern was skipped.
- **Cause.** CEL's own string makes `\b` a backspace. It also makes `\?` a bare `?`.
- **Fix.** `ExpressionTraps` reads the strings as they were written, so it also finds a pattern that is joined from parts or sent to a tool. A new definition is refused. A stored one still loads, and in the [revised dialect](../dialects.md) the part that has the slip fails unsent.
- **Test.** `FlawsTest`, which failed with the check left out. The original case holds.
- **Cost.** A backspace that is meant must be written `\x08`, unless it stands alone in `replace`, `contains` or `split`.
