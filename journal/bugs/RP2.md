# RP2: a firewall's empty 202 passed for a page

Found by a test against outside services' documented behaviour.

- **Showed.** A write completed that had never reached its tool, and a read gave `null`.
- **Cause.** AWS WAF answers a challenge with 202, and sends its page only to a client that asks for HTML. We knew a gateway only by its page.
- **Fix.** A 2xx is like a sign-in page if it is blank under an HTML type, or if a header marks it: `x-amzn-waf-action` or `cf-mitigated`, as their makers document them, or Vercel's `x-vercel-mitigated`, as its users report it.
- **Test.** `HttpCallsTest.aFirewallsChallengeIsNoAnswer`.
- **Cost.** Flask and PHP label an empty reply as HTML, even a 204. Such a tool now needs `replies: text` or an `outcome`. `aToolsOwnEmptyReplyUnderAnHtmlTypeAppliesAWrite` is marked.
- **Not chosen.** To exempt a 204. A gateway can send one too, and the rule that users were given names every 2xx. A needless doubt shows at the first write, and one field ends it. A lost page never shows.
- **Limit.** As for any page, an `outcome` that gives a verdict without the body is believed. `replies: text` excuses a page, but no marked challenge: that would pass for an empty log.
