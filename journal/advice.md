# What `explain` advises

On runbooks that change things, writes side by side, a declared `affects` and preparing gain more than any guess. Only the author knows whether one is safe, so `explain` names each with its condition and its saving.

| Option for the saving | Verdict |
| --- | --- |
| A formula for each kind | Reasoned only. It would promise seconds that are off the critical path. |
| Edit the source, compile it and explain it again | Reasoned only. The API serves this, and a compilation for each candidate is too dear. |
| **Schedule one `Graph` under a `Supposition`** | Built. The three critical paths use the same scheduler. |

A saving is against a run with those guesses that have been right seven times in ten, so it does not promise again what guessing already saves. It supposes that no step is skipped, and savings do not add up.

- A "page" is a write with `affects: []`. Nothing else tells a notice from a fix, and a fix must not be moved.
- A prompt is known by its argument's name: `prompt`, `messages` or `contents`.
- On a real cluster, `at_once` was at first never advised. A loop of writes is timed as a whole, and we had taken that for one item.
- The examples take all its advice but one. `error-triage` is not prepared, since its first read decides the page.
