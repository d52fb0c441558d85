# `resolve` took a misfit inside a value that a later reply helps to build

`{}` passed `{'a': steps.later.n, 'b': steps.w}.b * 2`, and that step then failed.

<<<<<<< HEAD
- **Cause.** `Foresight` kept only the kind of a value that is partly unknown.
- **Fix.** Such a value keeps its parts, each sure or not. `OpenContainers` follows them through selections, loops and the functions that move members, and `OpenTexts` through `+`, `split` and `substring`.
  The known items of a partly unknown `for_each` are tried too, and a partly known argument is put to its tool. A member that a later reply may filter out or displace condemns nothing.
- **Patterns and JSON.** At first a text was refused only for a character that its conversion never takes. `TextHeads` now asks Jackson and RE2/J whether anything can follow its known head. A piece that follows an unknown one is not judged, since that one may open a string or a `\Q`. `TextHeadsTest` tries every head of some valid texts.
- **Test.** `OutputCheckTest`: 32 pairs of a wrong and a true reply, and 14 odd replies that must be taken.
||||||| 60528240 (Set the unreleased features and speed work aside)
- **Cause.** `Foresight` keeps only the kind of a value that is partly unknown, and not its known parts.
- **To try.** Keep the known members of a list or an object.
- **Test.** `OutputCheckTest`, expected to fail.
=======
- **Cause.** `Foresight` kept only the kind of a value that is partly unknown.
- **Fix.** Such a value keeps its parts, each sure or not. `OpenContainers` follows them through selections, loops and the functions that move members, and `OpenTexts` through `+`, `split` and `substring`.
  The known items of a partly unknown `for_each` are tried too, and a partly known argument is put to its tool. A member that a later reply may filter out or displace condemns nothing.
- **Left.** A text is refused only for a character that its conversion never takes. To prove that no piece completes a regular expression or JSON would take a parser of prefixes for each.
- **Test.** `OutputCheckTest`: 32 pairs of a wrong and a true reply, and 14 odd replies that must be taken.
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
