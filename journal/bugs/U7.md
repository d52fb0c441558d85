# U7. Writes left without arguments that their step gave

Found by trying the product as a new user would.

- **Showed.** A misspelt severity paged as critical, and a DELETE lost its filter.
- **Cause.** Unused arguments were looked for only in GET, HEAD and DELETE tools, and only by their written names. An empty list left its parameter out.
- **Fix.** Every tool is checked unless its body is the arguments. A write's evaluated arguments are checked before its first attempt, as in [K5](K5.md). In the revised dialect, a write with an empty list in `query` or `form` fails unsent.
- **Test.** `UnusedArgsTest`, which failed with POST left out, and `DialectsTest`. The original case holds.
- **Cost.** A step that passed a template more than it uses must drop the rest. `SecretsTest` did so, and its tool now uses them.
