# `resolve` takes a misfit inside a value that a later reply helps to build

**Open.** The step that uses it fails aloud.

- **Cause.** `Foresight` keeps only the kind of a value that is partly unknown, and not its known parts.
- **To try.** Keep the known members of a list or an object.
- **Test.** `OutputCheckTest`, expected to fail.
