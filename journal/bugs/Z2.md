# Z2. A null took the filter off a DELETE

- **Showed.** A tool read `args.selector`, the value was null, and the DELETE left with no query.
- **Cause.** Every null in `query`, `form` and `headers` was left out.
- **Fix.** `Omissions` lets a write lose only what its tool [declares optional](../replies-by-definition.md). Reads, and notices that are no DELETE, are as before.
- **Test.** `OmissionsTest`, 19 of whose cases failed before.
