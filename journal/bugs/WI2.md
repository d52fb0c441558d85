# WI2. A proxy repeated a DELETE, which was then called failed

Found by the tester of the connectors (wire).

- **Showed.** Behind Squid, a tool applied a DELETE and hung up. Squid sent it again and got 404, and the step failed as if nothing had happened.
- **Cause.** A write's new connection reached only the proxy, which reuses its own and may repeat an idempotent method.
- **Fix.** Such a write asks for a `CONNECT` tunnel, so that the proxy only passes bytes. If it gets none, it goes the plain way, and a refusal makes it unknown.
- **Not chosen.** Refusing to send without a tunnel. Squid as shipped allows one only to port 443, so working PUTs and DELETEs would all stop. Behind such a proxy a second delivery is still possible.
- **Cost.** One more round trip to the proxy. With no tunnel, a true refusal needs a person.
- **Test.** `CallerTest.aWriteThatAProxyMightRepeatGoesThroughATunnel` and `withoutATunnelItsRefusalMayBeThatOfASecondCopy`.
