# The launcher's locale outranked a command's own

- **Found by.** A tester, a model, as a lead.
- **Cause.** In the C locale the launcher sets `LC_ALL=C.UTF-8` for Java. Commands inherited that, so a `LANG` or `LC_` variable in their `env` did nothing.
- **Fix.** Such a command inherits the value as `LANG`, which yields to its own.
- **Test.** `CommandsTest.theLaunchersLocaleDoesNotOutrankACommandsOwn`, which failed before.
- **Cost.** None.
