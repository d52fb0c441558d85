# C6. A shared key's doubt could not be settled

Found by a review of the decision core.

- **Showed.** Once its holder had expired, a resolve got 404, and the key swallowed every later page. A sharer that had carried on got 409, and no list showed the doubt.
- **Cause.** A request was judged by its workflow before its write, and a sharer kept no record of what it had carried on past.
- **Fix.** A write is settled whether or not its workflow is stored. `Progress.carriedDoubts` leads a sharer's resolve to the holder. An ended workflow shows such a doubt, and is listed with those in doubt.
- **Test.** `LastingDoubtTest` and `StoredWritesTest`. The former has the two original stories, and failed before; the latter fails with the listing taken out.
- **Cost.** A workflow remembers its latest 100 such doubts, and only from format 3. A resolve through the id of a holder that an older release let expire takes effect, but is answered with 410.
