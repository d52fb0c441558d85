# WI11. A relative redirect led to another resource

Found by the tester of the connectors (wire).

- **Showed.** `logs//today` lost a slash, too many `..` stayed in the path, and an empty `Location` led to the collection. That reply was committed.
- **Cause.** `URI.resolve` follows RFC 2396, and also joins slashes.
- **Fix.** `Links` resolves by RFC 3986, section 5.2, for redirects, pages and MCP's handshake.
- **Not chosen.** Vert.x's resolver, which also joins slashes, and encodes `%2F` again.
- **Cost.** None.
- **Test.** `LinksTest.anAddressIsResolvedByRfc3986`, with all of the RFC's examples.
