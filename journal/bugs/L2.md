# L2. New syntax after a `?` passed the upgrade's guard

Found by a review of alerts, notices and upgrades.

- **Showed.** Older leaders threw on `body[?args.service]`.
- **Cause.** `NewerSyntax` searched the text with patterns.
- **Fix.** It now asks the parser for the variables and functions of each expression.
- **Test.** `NewerSyntaxTest`. With the old class, 9 of its 12 cases failed. Both original cases hold.
