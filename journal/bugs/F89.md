# F89. `resolve --all` called refused what it had just resolved

Found by a tester of the clients, a model.

- **Showed.** The coordinator that served it was killed. The next one found 102 of 1,000 no longer in doubt, and the command said "refused" and exited with 1.
- **Cause.** The client knows that a refusal after an unanswered try proves nothing, but a bulk answer is a 200 with the refusals in its rows.
- **Fix.** A bulk request that is marked `; again` has each refused row marked `unavailable`, so the command exits with 5.
- **Test.** `BulkTest`, which failed before.
- **Case.** It holds, 1 run of 1.
- **Cost.** A true refusal in such a request is reported as unknown.
