# H7. `?.` failed on `null` inside a loop

Found by the tester of connectors.

- **Showed.** `t.?owner.name.orValue('nobody')` failed for an unassigned ticket.
- **Cause.** The library cannot select from an optional that holds `null`.
- **Fix.** In the [revised dialect](../dialects.md), `Linker` points a selection from an optional at `Selections`. Other selections stay with the library: as calls, each would be charged for the whole object.
- **Test.** `DialectsTest` asserts the old value and the new one side by side. The original case holds.
