# U4. An optional input that was not given was sent as `null`

Found by trying the product as a new user would.

- **Showed.** A merge patch took a Deployment from 12 replicas to 1.
- **Cause.** The default `null` was filled in, and `?.` found it present.
- **Fix.** In the [revised dialect](../dialects.md), an optional input that was not given is absent for `input.?name`, `input[?name]` and `has(input.name)`. A `null` that was given ([F24](F24.md)), or is in a reply, stays a value.
- **Test.** `DialectsTest` asserts the old value and the new one side by side. The original case holds.
- **Also.** `input` as a whole keeps its nulls. Dropping them would fail a tool that reads `args.limit` and relies on a null being left out of its query.
