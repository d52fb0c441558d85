# A server that answers a POST from memory gives a stale answer (open)

Left by [KN4](KN4.md), and listed after [a newcomer's trial](../newcomer-0.4.md#the-manuals-limits).

- **Shows.** One workflow's wrong guess asks about a sick service. The service recovers, and a later workflow's read gets the remembered reply, and pages. The serial run pages nobody.
- **What looks alike.** A server that remembers its reply, and one whose data has not changed, give the same bytes to the same two calls.
- **Why no test as for GETs.** Probes find a cache in front of a tool, by an added parameter that it puts in its key. A server that remembers by the arguments ignores that parameter, and another argument would be another question. The contract lets a `read` be asked early, and POST is the default, so such a tool must be declared a `live-read`.
- **Tests.** `CachedGuessesTest.norAtAServerThatAnswersAPostFromMemory` is marked. The next has the serial run.
