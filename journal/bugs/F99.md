# F99. A cursor cut from a text passed for a default

Found by a tester of the fixes. It is what remained of [F512](F512.md).

- **Showed.** `next` gave a page's number, and a cursor from a URL or a date in the reply. A 404 to it ended the list.
- **Cause.** Only the reply's own numbers were moved, so such a cursor stayed, as a default does.
- **Fix.** Numbers inside texts are moved too. A default must also be written in `next`, or be among the arguments already. Any other number that stays is a cursor.
- **Test.** Rows of `PagesTest.aSecondPageMayBeMissingOnlyIfItsNumberWasCounted`. The one with a URL was seen to fail before. The finder's script holds, 1 run of 1.
- **Cost.** A counted list with a computed constant, such as `50 * 2`, fails at a 404.
- **Also.** The same tester read that [F74](F74.md)'s exponent was missed next to a dot, as in `cart.1799232000.5`. That is mended, with a row in `FormerKeysTest` that failed before.
