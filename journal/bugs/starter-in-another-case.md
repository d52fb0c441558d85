# A starter could approve under another case of their name (fixed)

- **What happened.** `zoë@example.com` started a workflow with `not_starter`, and approved it as `ZOË@Example.com`. Some issuers repeat an address as it was typed.
- **Fix.** The bar ignores the case of a person's name. If two people's names really differ only so, a third must decide, which is the safe mistake. Tokens' names stay exact.
- **Not changed.** Groups in `approvers` and in grants match exactly, since ignoring case there would let more people in. Names are shown as the issuer gave them.
  The console offers the buttons to such a starter, who then gets the refusal. Two addresses of one person are still two people: a `name_claim` that never varies, such as `sub`, avoids that.
- **Test.** `ApproversTest.anotherCaseFreesNoStarterAndMakesNoApprover`, which got 200 before.
