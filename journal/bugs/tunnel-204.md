# A proxy's 204 to CONNECT opened no tunnel

- **Found by.** A tester, a model, as a lead. A run confirmed it.
- **Showed.** A PUT failed unsent behind a proxy that answered `CONNECT` with 204, or with bare line feeds.
- **Cause.** Netty's `HttpProxyHandler` takes only a 200, parses strictly, and is final.
- **Fix.** `Tunnel` extends the class beneath it, for tools and for a pool's link. It takes any 2xx, passes over a 1xx, and ignores a success's length or chunks, as RFC 9110 asks.
- **Test.** `ToolCallerTest.anySuccessOpensATunnel` and `howeverItIsFramed`. Four of their five rows failed before.
- **Cost.** None.
