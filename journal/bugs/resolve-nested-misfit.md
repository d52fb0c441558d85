# `resolve` took a misfit inside a value that a later reply helps to build

`{}` passed `{'a': steps.later.n, 'b': steps.w}.b * 2`, and that step then failed.

- **Cause.** `Foresight` kept only the kind of a value that is partly unknown.
- **Fix.** Such a value keeps its parts, each sure or not. `OpenContainers` follows them through selections, loops and the functions that move members, and `OpenTexts` through `+`, `split` and `substring`.
  The known items of a partly unknown `for_each` are tried too, and a partly known argument is put to its tool. A member that a later reply may filter out or displace condemns nothing.
- **Patterns and JSON.** At first a text was refused only for a character that its conversion never takes. `TextHeads` now asks Jackson and RE2/J whether anything can follow its known head. A piece that follows an unknown one is not judged, since that one may open a string or a `\Q`. `TextHeadsTest` tries every head of some valid texts.
- **Test.** `OutputCheckTest`: 32 pairs of a wrong and a true reply, and 14 odd replies that must be taken.
