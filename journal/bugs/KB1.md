# KB1. A copy went unseen if it was written differently

- **Showed.** On real processes, one runbook's early read had `{q, limit}`, and another's call `{limit, q}`. The tool's 409 lost the page. So it did if the second tool was a `live-read` of the same address, or had another header.
- **Cause.** Requests were compared by their arguments' bytes, and by nearly all of their tool's definition.
- **Fix.** The hash ignores the order of keys, and what says only who calls, or when. It is one more pass over the bytes, with no tree. A false match costs a failed read one more try.
- **Wrong guess.** A plain sum of linear hashes made `{n: 3, i: 2}` equal `{n: 2, i: 3}`, which a test of lists caught. Each piece is now mixed first.
- **Left.** Two different templates that make the same bytes. Only a worker fills those in.
- **Tests.** `CopiesAcrossShardsTest.theOrderOfItsArgumentsHidesNoCopy` and the next.
