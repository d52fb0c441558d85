# Small ones. Functions, tokens and signatures

Found by trying the product as a new user would.

- **Showed.** `join` wrote `NULL_VALUE`. `''.indexOf('a')` and `duration('1s') - duration('1.5s')` failed. Three usual forms of a token reply were refused. An S3 key with `~` or `*` was signed wrongly.
- **Cause.** Faults of CEL's library, a strict OAuth parser, and Java's URL encoder.
- **Fix.** In the [revised dialect](../dialects.md), `Texts` and `Arithmetic` take the library's place. `Grant` evens out a reply first, and `AwsSigner` signs the canonical path. The recipes say that an empty reply is `null` too.
- **Test.** `DialectsTest`, and `TokensTest`, which failed before. These had no case.
- **Also.** The first binding of durations worked only where their types were known: the library drops a function's other overloads if it is given one alone. The test has a row for that.
