# ON4: a bare key was one key for all

- **Found** by the tester of clients and alerts. With `idempotency_key: input.service`, three services' workflows completed and one paged.
- **Cause.** Text outside `${{ }}` is a constant, whatever it spells, while the `if` beside it is a bare expression.
- **Fix.** `BareExpressions` refuses a key that holds a path or another tool's placeholder, and a listed item that is only a path. It runs when a file is read, so stored runbooks load and keep their keys. To read those anew would repeat writes within their windows.
- **Missed at first** (PC8, by the tester of connectors): spaces in brackets, a whole variable in a call, and `args.name`.
- **Left alone.** Arguments, which may rightly be such text: a field's name in a search, or a template for the tool.
- **Cost.** A constant such as `bad-input.csv` must be written as an expression.
- **Test.** `BareExpressionsTest`, of which 27 rows failed before.
