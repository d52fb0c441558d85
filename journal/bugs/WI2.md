# WI2. A proxy repeated a DELETE, which was then called failed

Found by the tester of the connectors (wire).

- **Showed.** Behind Squid, a tool applied a DELETE and hung up. Squid sent it again and got 404, and the step failed as if nothing had happened.
- **Cause.** A write's new connection reached only the proxy, which reuses its own and may repeat an idempotent method.
- **Fix.** Such a write asks for a `CONNECT` tunnel, so that the proxy only passes bytes. If it gets none, it goes the plain way, and a refusal makes it unknown.
- **Not chosen.** Refusing to send without a tunnel. Squid as shipped allows one only to port 443, so working PUTs and DELETEs would all stop.
- **Squid as shipped.** With the fallback alone it still delivered the DELETE twice. It repeats no request that has a body, so it now gets an empty one in chunks. Behind Squid 5.7 the tool then got one DELETE, with the same headers as before.
- **Still open.** Another proxy that gives no tunnel can deliver the write twice. Not every proxy takes chunks, so only Squid gets them.
- **Cost.** One more round trip to the proxy. With no tunnel, a true refusal needs a person.
- **Test.** `CallerTest.aWriteThatAProxyMightRepeatGoesThroughATunnel` and `withoutATunnelItsRefusalMayBeThatOfASecondCopy`.
