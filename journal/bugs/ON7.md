# ON7: a recording had replies that never happened

- **Found by** the tester of clients and alerts.
- **Showed.** A `for_each` deleted two pods and was refused the third. Its recording was refused the first, and passed.
- **Cause.** A step that did not complete got one reply for all its items.
- **Fix.** Each item gets its own. For an open step they come from the state's `members`. For a committed one, `ItemFates` reads the output and the error.
- **Test.** `RecordedRunsTest`.
- **Cost.** A `for_each` that carried on past a doubt is refused if several of its outputs are `null`, since nothing stored tells a doubt from an empty reply.
- **On the way.** The report also asked for an expectation of `writes`. That counts retries and notices, which are not kept, so it would fail true recordings.
