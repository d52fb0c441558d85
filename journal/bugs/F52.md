# F52. Two kinds of `next` were misjudged

Found by a tester of the fixes. It came with [F38](F38.md).

- **Showed.** With a numeric cursor and a default `limit`, a 404 to page 2 ended the list. With the page's number inside an argument, the 404 past the end failed the read.
- **Cause.** Pages counted as numbered if `next` read any top-level argument that had changed.
- **Fix.** `next` is evaluated once more, on the same reply and the new arguments. A count moves on again, and a cursor or a default stays where it is. That also ends F38's cost.
- **Test.** `PagesTest.aSecondPageMayBeMissingOnlyIfItsNumberWasCounted`, which fails if both cursors are taken for counts. Both of the finder's scripts hold, 1 run of 1.
- **Cost.** One more evaluation for each page. If `next` itself stops at the page that gets the 404, that page counts as announced, and the read fails.
