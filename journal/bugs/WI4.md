# WI4. Page one passed for the whole list

Found by the tester of the connectors (wire).

- **Showed.** Under `rel="next,last"`, `type=x rel=next`, `rel:"next"` or a link with no `>`, a paged read committed only its first page.
- **Cause.** The check for an unread "next" saw only what the patterns had left over, and they swallowed these.
- **Fix.** `LinkHeader` turns the question round: each "next" must be explained, as part of a closed address or a quoted value, or else the read fails. Commas may separate relations.
- **Cost.** A last page with a relation such as `next-archive` fails its read. The tool can give its own `next`.
- **Test.** `LinksTest.aNextPageThatCannotBeReadIsNotTheEnd` and `commasMaySeparateRelations`.
