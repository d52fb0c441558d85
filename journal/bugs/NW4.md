# NW4 and NW5: Squid still repeated an empty write, and some never left it

- **Found by.** The tester of the workers' fixes, a model.
- **Showed.** A Squid with two parents delivered a DELETE twice after a 504, and an empty POST too. Before a server that sends no `100 Continue`, every DELETE timed out.
- **Cause.** The fix of [WI2](WI2.md) took an empty body in chunks for a body, and waited to end it. Squid tries its next server unless it has passed on a byte. I had tried only one parent.
- **Fix.** Every write with an empty body asks for a tunnel. Without one, the body becomes a line break, which a server that reads no body skips before its next request. Where a tool might store or parse it, the write is not sent.
- **Cost.** A tool that refuses a DELETE with a body, or checks a signature of it, needs the tunnel. So does a write by GET, for which Squid takes no body.
- **Test.** `ToolCallerTest.aProxyThatRepeatsNoBodyIsGivenAByteOfOne` and `squidGetsNoEmptyPostEither`.
