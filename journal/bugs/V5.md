# V5: a null passed into a shared key through a block

An include's argument `page/${{ steps.r.host }}` became the text `page/null` before the key that read it was checked. Two incidents with no host then shared one page. An included output did the same.
I had seen this case while designing, and took it for a submission's text. But a block means its steps written out, and there the step fails unsent.

A key now works out the block values that it reads by its own rules (`Workings.forKey`). Conditions and other inputs keep the ordinary ones. `BlockSyntaxTest` has both sides.
The test that compares blocks with written-out steps missed it, since it generates no keys.
