# CA1. An early read filled a cache, and a healthy service was paged for

Found by the tester of calls to tools.

- **Showed.** Behind a caching reverse proxy, a wrong guess read the health of `db`, the workflow mended `db`, and its check got the old answer. A read that was made again for `fresh_for` got its own early answer.
- **Cause.** Only calls through `HTTP_PROXY` carried `Cache-Control`.
- **Fix.** Every request of a read carries `no-cache, no-store`: pages, polls and redirects too. A PUT or POST that writes does not, since S3 stores the header with the object. nginx ignores the header; see [KN4](KN4.md).
- **Cost.** No read is served from a cache that obeys. A tool that wants one sets its own `Cache-Control`.
- **Test.** `PagesTest.noCacheMayAnswerOrKeepAnyRequestOfARead`.
