# `resolve` took a misfit inside a value that a later reply helps to build

`{}` passed `{'a': steps.later.n, 'b': steps.w}.b * 2`, and that step then failed.

- **Cause.** `Foresight` kept only the kind of a value that is partly unknown.
- **Fix.** Such a value keeps its parts, each sure or not. `OpenContainers` follows them through selections, loops and the functions that move members, and `OpenTexts` through `+`, `split` and `substring`.
  The known items of a partly unknown `for_each` are tried too, and a partly known argument is put to its tool. A member that a later reply may filter out or displace condemns nothing.
- **Left.** A text is refused only for a character that its conversion never takes. To prove that no piece completes a regular expression or JSON would take a parser of prefixes for each.
- **Test.** `OutputCheckTest`: 32 pairs of a wrong and a true reply, and 14 odd replies that must be taken.
