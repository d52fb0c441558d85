# U6. One key for all items sent only the first

Found by trying the product as a new user would.

- **Showed.** One pod of three was restarted, and the step completed.
- **Cause.** Nothing checked that the key tells the items apart.
- **Fix.** If the arguments read `item` or `index`, the key must read one. A new definition is refused. A stored one still loads, and in the [revised dialect](../dialects.md) the part that has the slip fails unsent.
- **Test.** `FlawsTest`, which failed with the check left out. The original case holds.
- **Also.** Items whose keys come out equal still share a write, since one page for each team is a fair use. The simulator's scripts had such steps, and no longer do.
