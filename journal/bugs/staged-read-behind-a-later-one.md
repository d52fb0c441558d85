# A staged read crossed a slow line only to be refused

- **Showed.** In seed 35833 at `b3ecb9ae`, a read's order waited for a commit, so a later one went ahead of it. It arrived three minutes on, was refused unsent, and would have crossed the line again. No answer was wrong.
- **Cause.** A worker refuses any order that is no later than a read that it has forgotten, in case it is a copy. It forgets a result after two minutes by itself.
- **Fix.** For a staged read, only what a leader has cancelled counts. A copy that comes minutes late gets no leave to go.
- **Test.** `PoolLinkTest.aStagedReadThatComesMinutesAfterALaterOneIsRefusedOnlyIfItsLeaderForgotThat`.
