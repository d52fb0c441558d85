# KN45: the checker's V29 failed a right answer

- **Found by.** A whole run of the checker.
- **Showed.** A failed workflow was cancelled while its notice was held, and lost `undelivered_notices` once that was sent.
- **Cause.** The rule's: it compared the whole states, though promise 4 lets that field change.
- **Fix.** It compares them as the rule on events does.
- **Test.** The checker's self-test: a notice may be delivered later, and any other change is caught.
