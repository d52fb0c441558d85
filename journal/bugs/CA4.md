# CA4. A name that ends in a dot was not announced

Found by the tester of calls to tools.

- **Showed.** A write to `pager.shop.test.` had no SNI, so a router would give it to its default site. Release 0.2 announced it.
- **Cause.** The dot was passed on, and the TLS libraries drop a name that is not valid there. They also drop one with no dot.
- **Fix.** `ServerNames` strips the dot and sets a single label explicitly, for tools, links between nodes and a pool's gateway.
- **Cost.** None.
- **Test.** `ToolTlsTest.aNameIsAnnouncedWithoutItsLastDot`.
