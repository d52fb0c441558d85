# A12. A server's limit was ignored if its name had an underscore

Found by a review of the API and its guards.

- **Showed.** 20 calls were open under a limit of 2.
- **Cause.** `URI.getHost` gives null for such a name.
- **Fix.** `Address` uses `Destination`.
- **Test.** `ToolAddressTest`, which failed before. The original case holds.
