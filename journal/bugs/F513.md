# F513. A notice with an empty list was lost

Found by a tester of the clients, as a lead. It came with [U7](U7.md).

- **Showed.** `on_failure` passed an empty list to a parameter in `form`, and nobody was told of the failure.
- **Cause.** The worker refuses a write that would lose a filter, and took a notice for any other write.
- **Fix.** A notice leaves without that parameter unless it is a DELETE, as in [F81](F81.md).
- **Test.** `NoticeCallsTest`, two of whose rows failed before.
