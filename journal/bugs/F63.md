# F63. A label that looked like another stopped a page

Found by a tester of the fixes. It came with [F26](F26.md), as did F64 and F65.

- **Showed.** An alert's `code` was taken for a misspelt `node`, and a right runbook sent neither its page nor its notice. A DELETE of whole pods stopped at one whose `grace` was `null` (F64). A notice that named an absence was accepted, and never sent (F65).
- **Cause.** Names that come with data were judged like names that an author had typed. The tester's build also took a `null` for a missing name, which [F51](F51.md) had mended by then.
- **Fix.** A name from data stops a write only if it is a near miss and its object's only field. It stops a DELETE if it is a near miss, or if its object gives the request nothing. A notice is checked in this way only if it is a DELETE. [F81](F81.md) did the same for a notice's other check.
- **Test.** Three rows of `UnsentArgsTest` and its test of notices, which failed before. The scripts of F63, F64 and F65 were run again at fc1b9b6b, and each held, 1 run of 1.
- **Cost.** A slip among several fields of an input's object passes, unless the write is a DELETE. A DELETE can still be stopped by a chance likeness, which is the lesser harm.
- **Open.** No rule can remove both costs. `{name, selecter}` for a tool that reads `?selector`, and `{name, code}` for one that reads `?node`, differ only in what their authors meant. A higher bar on a name's length does not part them either: Kubernetes has `podIP` beside `podIPs`, and labels have `container` beside `containers`. Each cost has a test in `UnsentArgsTest` that is marked as failing.
