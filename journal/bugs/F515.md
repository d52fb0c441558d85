# F515. A cursor that never changed passed for a count from page 3 on

Found by a tester of clients and connectors. It is what remained of [F512](F512.md) and [F99](F99.md).

- **Showed.** `next` gave an offset, and the id of a snapshot that every reply repeats. The snapshot expired before page 3, `outcome` accepted the 404, and half the list passed for all of it.
- **Cause.** Only values that had changed since the page before could be cursors.
- **Fix.** `PageCounts` compares each page's arguments with the step's own. Any text or number that the pages have brought, and that is written nowhere, is a cursor for as long as it is sent.
- **Test.** `PagesTest.aCursorThatStaysTheSameMayExpireOnAnyPage`, whose six cursors failed before. One row at first named its cursor in `next` and gave it no value, which rightly drops it, so it was rewritten, and then seen to fail too. The finder's script holds, 1 run of 1.
- **Cost.** A counted list that also passes on a total, or a computed constant, now fails at a 404 on any page. Before, it did only on the second.
- **Not taken.** To end all counting once one turn was no count. A written text, such as `sort: 'asc'`, would then fail every list that ends with a 404.
- **Limit.** An id that is among the step's own arguments is no cursor. [F412](F412.md) covers it.
