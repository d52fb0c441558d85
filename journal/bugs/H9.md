# H9. A placeholder in quotes made a guard always true

Found by the tester of connectors.

- **Showed.** `if: "'${{ input.env }}' != 'prod'"` purged production.
- **Cause.** Inside a string, a placeholder is valid CEL.
- **Fix.** A new definition is refused. A stored one still loads, and in the [revised dialect](../dialects.md) the part that has the slip fails unsent. That covers every bare expression, a string inside a placeholder that reads one of Forkline's variables, and an input's default, whose submission is refused. A placeholder that holds only a string stays the way to write one for another tool.
- **Test.** `FlawsTest`, which failed with the check left out. The original case holds.
