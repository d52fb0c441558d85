# F412. A search that had expired passed for the end of a counted list

Found by a tester of the fixes. It is what remained of [F515](F515.md).

- **Showed.** Only page 1 named the search's id, which was 1, and `next` had `+ 1`. The search expired before page 3, `outcome` accepted the 404, and two pages of four passed for the list. So did any id among the step's own arguments.
- **Cause.** `PageCounts` judged by the arguments alone. Nothing there tells a step's `id` from its `query`, and an expired search answers just as the end of a list does.
- **Fix.** The tool is asked. When a count ends at a page that is no 2xx, `Paging` asks for the last good page again, and fails the read unless that is still a 2xx. Only the counts are turned back, so an id that page 1 gave is sent too. Also, the shifted reply is now tried on the arguments that it came for, which finds `args.?id.orValue(body.id)` at once.
- **Test.** `PagesTest.soMayOneThatEqualsANumberInNext`, `aSearchThatExpiresFailsTheReadWhereverItsIdCameFrom` and the two after it: 12 cases, which all failed before. Three older tests had a tool that answered 404 to everything after its nth request, which is an expired search. It now refuses only that page, so their cursors must still be found without the new request. On real processes, both forms gave `[1,2]` before and fail now, and a plain count gives its four pages either way, 1 run each.
- **Cost.** One more request for a counted list that ends with a 404. A tool that gives each page only once now fails such a read. `forkline test` does not ask again.
- **Not taken.** To remember that an earlier turn brought a cursor. That misses an id among the step's arguments, and a job's.
- **A lead.** A tester's mock answered 404 for page 2, and 200 when page 1 was asked for again, as a tool would that restarts an expired search. One page then passed for the list. No answer tells that from a list of one page.
- **What replaced all this.** [The tool names the status that ends its list](../replies-by-definition.md), and any other later page that is no 2xx fails. `PagesTest.soDoesOneThatWouldStartAgainAtItsFirstPage` is the lead, and failed before.
