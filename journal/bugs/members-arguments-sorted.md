# The arguments of a `together`'s members were sorted

A tool may read meaning into the order of keys, and every other step keeps it.

- **Cause.** `KeyOrder` knew only the path of a lone step's `args`. It was found by reading, when undos needed a path too.
- **Fix.** It has the members' path, and their undos'.
- **Test.** `UndoTest.theArgumentsOfMembersAndUndosKeepTheirOrder`.
