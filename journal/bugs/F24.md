# F24. An input that was given as `null` counted as missing

Found by a tester of the fixes. It came with [U4](U4.md).

- **Showed.** With `{"assignee": null}`, a PATCH left without `assignee`, and a write under `has(input.assignee)` was skipped.
- **Cause.** A default of `null` was filled into the input, where nothing could tell it from a `null` that was given. The [revised dialect](../dialects.md) took both for absent.
- **First fix.** Only inputs declared with `default: null` counted as absent. That left `input[?name]` with a computed name wrong, and no way to give such an input a `null`.
- **Fix.** The checked input leaves out what was not given. An expression gets a marked `null` in its place, which is absent to whoever asks whether it is there. A second try marked nothing, and chose by the expression's form, so a tester got `null` through `cel.bind(i, input, i.?a.orValue(2))`.
- **Test.** Two stories in `WriteAsGivenTest`, each of which failed before its fix, and `OptionalInputsTest`, which fails without the mark. The finder's script held, 1 run of 1, on the second try.
- **Cost.** A caller that sends `null` for "not given" has it passed on, as in the earlier releases.
