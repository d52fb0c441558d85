# F63. A label that looked like another stopped a page

Found by a tester of the fixes. It came with [F26](F26.md), as did F64 and F65.

- **Showed.** An alert's `code` was taken for a misspelt `node`, and a right runbook sent neither its page nor its notice. A DELETE of whole pods stopped at one whose `grace` was `null` (F64). A notice that named an absence was accepted, and never sent (F65).
- **Cause.** Names that come with data were judged like names that an author had typed. The tester's build also took a `null` for a missing name, which [F51](F51.md) had mended by then.
- **Fix.** A name from data stops a write only if it is a near miss and its object's only field. It stops a DELETE if it is a near miss, or if its object gives the request nothing. A notice is checked in this way only if it is a DELETE. [F81](F81.md) did the same for a notice's other check.
- **Test.** Three rows of `UnsentArgsTest` and its test of notices, which failed before. The scripts of F63, F64 and F65 were run again at fc1b9b6b, and each held, 1 run of 1.
- **Cost.** A slip among several fields of an input's object passes, unless the write is a DELETE. A DELETE can still be stopped by a chance likeness, which is the lesser harm.
- **Why no likeness would do.** `{name, selecter}` for a tool that reads `?selector`, and `{name, code}` for one that reads `?node`, differ only in what their authors meant. Kubernetes has `podIP` beside `podIPs`.
- **Closed.** The definitions must now say. `WholeObjects` refuses a write that passes a whole object to a tool that picks optional fields, unless the tool has `ignore_spare_args`. Declared inputs that are all sent count as named. No spelling is compared at run time.
- **Stored runbooks.** A DELETE with a spare field and an absent one fails unsent. Another write fails only if the spare field is its object's only one. Failing them all would stop right pages at the upgrade. Sending them all would send `{selecter}` with no filter, which release 0.2 stopped.
- **Test.** `UnsentArgsTest`. Its two tests that were marked as failing are rows of its table now.
