# A new leader spent a tool's tokens on a true 409

A resume lost its page once in [XR1](VC3.md)'s case, on busy cores. That run's logs are gone, so the case was rebuilt from its description.

- **Showed.** Twelve resumes each get a true 409 for an optional check, from a tool with four tokens, and need one more. On 0.3 all paged. With a coordinator paused for 5 s, five sent their check four times, and lost their pages.
- **Cause.** After an election, every rejection was retried for a while, in case the earlier leader had left a copy. Starved cores cause elections.
- **Fix.** The new leader asks which copies were open, and a "maybe" costs one try. All twelve then paged, with the pause and without, in one run each.
