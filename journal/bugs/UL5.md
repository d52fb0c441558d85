# UL5: a cancel is refused for a word in its body

**Found by** the tester of the last fixes. A reason that ended in "dry-run" got 400, so the write left.

**Cause.** Our wider search for that field took any closing quote for the end of its name.

**Fix.** The word must stand where a field's name does.

**Test.** `MistakenRequestsTest`, seen failing.

**Cost.** None.
