# KN32: no fault rule judged a notice's `status` and `error`

- **Found by.** A second reader. `PostscriptRules` already judged the rest of what may change after an end.
- **Fix.** An undelivered notice needs a documented status and an error, and is not `failed` if its tool got it. That last part is judged only where a runbook has one notice, since a state does not tell several apart.
- **Test.** Three more rows of `PostscriptRulesTest`.
