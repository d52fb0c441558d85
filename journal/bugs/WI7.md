# WI7. A secret under HTML's named references was stored

Found by the tester of the connectors (wire).

- **Showed.** A 403 echoed a key with `&sol;`, `&plus;` or `&#x0002f;`, and the error showed all of it.
- **Cause.** `Escapes` knew five names and four hex digits, and took the first reading of anything that looked like an escape.
- **Fix.** Any name may stand for any character but an ASCII letter or digit, so no table can be short. Numbers may be padded, lack their semicolon or be escaped again, and a space may stand for a plus. Every reading is tried, since a secret can itself hold `%25` or `&b;`.
- **Cost.** A text that differs from a secret only in a named sign is masked too.
- **Test.** `KeyringTest.aSecretIsFoundUnderAnyReferenceOfHtml`.
