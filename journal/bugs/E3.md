# E3. A submission that got 429 ran all the same

Found by the tester who extended the promises checker, a model.

- **How it showed.** After a cut of 2.5 s, refused submissions started and paged.
- **Cause.** The first try lay in the link, and was served after the detour's try had been refused.
- **Fix.** `Tries` knows which tries got no answer. After one, `Router` and `Proposer` turn any refusal into a 503. From format 3 a retry also names the tries that it replaces, and `ReplacedTries` drops them.
- **Test.** `LateRequestsTest`, `LateProposalsTest`. With `Tries` made blind, all five fail.
- **Case.** `refused-submission-runs-later` holds.
- **Cost.** Some true refusals become 503s around a lost link.
- **What went wrong on the way.** The first patch failed the lint. Closing a silent link was not needed, and was left out.
