# One namespace could use up the cluster's 200,000 tokens

- **Found by.** A tester, a model, as a lead.
- **Cause.** Only the sum had a bound. Nobody else could then make a token or a pool.
- **Fix.** From format 5, a namespace gets four fifths of them, as it does of open requests.
- **Test.** `TokenShareTest`, which failed before.
- **Cost.** Past 160,000 tokens, making one counts its namespace's.
