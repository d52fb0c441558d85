# WI2. A proxy repeated a DELETE, which was then called failed

Found by the tester of the connectors (wire).

- **Showed.** Behind Squid, a tool applied a DELETE and hung up. Squid sent it again and got 404, and the step failed as if nothing had happened.
- **Cause.** A write's new connection reached only the proxy, which reuses its own and may repeat an idempotent method.
- **Fix.** Such a write asks for a `CONNECT` tunnel, so that the proxy only passes bytes. Without one, it leaves only if its tool deduplicates, or the proxy names itself as one that repeats no request with a body. It is then given a body, and a refusal makes it unknown.

Deliveries of one write that the tool applied before it hung up, after a read, with Debian 12's proxies:

| Proxy | `CONNECT` as shipped | GET | Empty DELETE | In chunks | Chunks after `100 Continue` | PUT |
| --- | --- | --- | --- | --- | --- | --- |
| Squid 5.7 | 443 only | 2 | 2 | 1 | 1 | 1 |
| Squid before Squid | 443 only | 2 | 2 | 2 | 1 | 1 |
| Apache 2.4 | 443 and 563 | 1 | 1 | 1 | 1 | 1 |
| Traffic Server 9.2 | 443 only | 2 | 1 | 1 | 1, but 2 for a GET | 1 |
| nginx 1.22 | None | 1 | 1 | 1 | 1 | 1 |
| nginx with `keepalive` | None | 2 | 2 | 2 | 2 | 2 |
| tinyproxy 1.11, Privoxy 3.0 | Any port | 1 | 1 | 1 | It hangs | 1 |

- **Wrong guesses.** The first fix fell back for every proxy. The second gave Squid an empty body in chunks, but Squid hands that on with a length of 0, which its parent repeats. The third held the last chunk back until the tool's `100 Continue`, which was [NW4 and NW5](NW4.md).
- **Not chosen.** Refusing every write without a tunnel would stop working PUTs and DELETEs behind three proxies as shipped. Trusting tinyproxy and Privoxy would fail before a parent, and they refuse a tunnel only when told to.
- **What no worker can see.** A balancer in front of the tool, such as that nginx, repeats a PUT also with a tunnel or with no proxy. To the worker it is the tool: the bytes are those of a tool that answers 404.
- **Cost.** One more round trip to the proxy. Behind any other proxy that gives no tunnel, such writes fail unsent. Behind these three, a true refusal needs a person, and the tool must take a line break for an empty body.
- **Test.** `ToolCallerTest.aWriteArrivesOnceThroughAnyProxyThatGivesNoTunnel` and its neighbours. With a real worker behind each of the eight, no GET, PUT or DELETE arrived twice.
