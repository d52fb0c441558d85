# F31. Fixes of the worker that reached too far

Found by a tester of the fixes.

- **Showed.** A write failed at a 401 to an old token while a slow server renewed it. Pages lost a part of a cursor that was given only once. Counted pages could not end with a 404. `owner <none>` passed for HTML. One line of NDJSON that is a string was decoded twice. A 409 lost its `Retry-After`.
- **Cause.** The first four came from the fixes for [H11](H11.md), [U9](U9.md), [H12](H12.md) and [K16](K16-html.md), which followed their reports too literally. The last was a fix whose leader's half had not landed.
- **Fix.** Such a write is retried. Only a part that `next` names is dropped. A `next` that reads `args` may meet a 404. A page needs a closing tag, an attribute or a common tag. A lone scalar under an NDJSON type stays text.
- **Test.** `TokensTest`, `PagesTest` and `UnusualRepliesTest`, which failed before. All six rows of its script hold.
