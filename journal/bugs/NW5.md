# NW5: behind Squid, every DELETE to some servers timed out

- **Found by.** The tester of the workers' fixes, a model.
- **Showed.** With no tunnel, a DELETE to a server that sends no `100 Continue` never ended.
- **Cause.** Our third fix of [WI2](WI2.md) sent an empty body in chunks, and held the last chunk back until that answer.
- **Wrong guess.** That every server sends one.
- **Fix.** Nothing is held back. The body becomes one line break, which also mended [NW4](NW4.md).
- **Test.** `ToolCallerTest.aProxyThatRepeatsNoBodyIsGivenAByteOfOne`.
- **Cost.** That of NW4.
