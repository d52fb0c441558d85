# H6. A `//` comment swallowed the rest of a guard

Found by the tester of connectors.

- **Showed.** A guarded restart was sent to production.
- **Cause.** YAML joins the lines of every form but a `|` block before CEL sees them.
- **Fix.** `YamlTraps.checkFolds` refuses an expression or placeholder whose comment spans a join. It goes by the value and not by its key, so anchors are covered.
- **Test.** `LostTextTest`, which failed with the check left out. The original case holds.
- **Cost.** As for [H1](H1.md), the files must be applied again.
