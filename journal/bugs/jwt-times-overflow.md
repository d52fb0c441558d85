# A JWT's times overflowed (fixed)

- **What happened.** A signed JWT with an `exp` of -9.3e15 was accepted, and so was one with an `nbf` of 9.3e15. With the signs turned, valid ones were refused.
- **Cause.** The library multiplies the seconds by 1,000 in a long.
- **Fix.** Both are held to the years 1970 to 9999 before the library reads them. Nothing is decided by `iat`.
- **Test.** `JwtTest.aTimeThatIsAgesAwayStaysOnItsSideOfNow`. Six of its nine cases failed before.
