# H5. A link with an umlaut asked about another value

Found by the tester of connectors.

- **Showed.** A redirect completed with `[]`, and a paged read with half of its list.
- **Cause.** A header's bytes were taken for characters and encoded again, and `URI` normalised an address from a body.
- **Fix.** `Links` escapes a header's bytes as they came, and a body's address as UTF-8, before `URI` sees either. In the revised dialect, `headers[...]` is read as UTF-8 where it is that.
- **Test.** `PagesTest`, which failed before. The original case holds.
