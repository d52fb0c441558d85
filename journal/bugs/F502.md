# F502. A caching proxy could answer a read from before a write

Found by following a lead of the tester of connectors. It was not tried with a real cache.

- **Cause.** A plain HTTP call through `HTTP_PROXY` did not forbid an answer from the proxy's cache.
- **Fix.** It carries `Cache-Control: no-cache`, unless its tool sets that header.
- **Test.** `ToolCallerTest.aProxyMayNotAnswerFromItsCacheUnlessTheToolAllowsIt`, which fails without the fix.
- **Cost.** Such a proxy asks the tool each time.
