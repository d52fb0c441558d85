# F504. A write left without an argument that its expression spelt out

Found by a tester of the fixes, who saw it once. It came with [F21](F21.md).

- **Showed.** With `args: ${{ careful ? {'service': s, 'dry_run': true} : ... }}`, a write left without `dry_run`.
- **Cause.** Any arguments that were one placeholder counted as a whole object, whose spare fields may be left out.
- **Fix.** `WrittenNames` also finds the names in an expression's own objects, through `?:`, `orValue` and `cel.bind`. They are checked like names in YAML.
- **Test.** `UnusedArgsTest.aNameThatAnExpressionSpellsOutIsNoSpareOne`, which fails without the fix.
- **Cost.** A stored runbook that spells out a name in vain fails at that step, as it does for a name in YAML.
