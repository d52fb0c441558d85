# Y1. A null joined two shared keys

- **Showed.** Two incidents without a host both got the key `down/null`. The second completed, and nobody was paged for it.
- **Cause.** A key was rendered like any text.
- **Fix.** [No null is written into a key](../replies-by-definition.md), and the step fails unsent. A workflow from before format 3 keeps its dialect's rule.
- **Test.** `NullInKeyTest`, 9 of whose cases failed before.
