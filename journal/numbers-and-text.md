# Comparisons that take a number for text

## The problem

Prometheus gives samples as text. In CEL `up == 0` is false for `"0"`, `"9"` is above `"120"`, and `errors / total > 0.05` is false for integers until all is errors. Each skipped a page or named the wrong service,
with no error ([Z3](bugs/Z3.md)).

## Options

| Option | Why not, or why |
| --- | --- |
| Read decimal text as a number | A guess at the author's meaning. `"1.10"` is a version, and `"007"` an id. |
| Refuse every such comparison | It stops stored runbooks whose answers are right, on the day of the upgrade. |
| A new dialect for new versions only | Stored runbooks would go on skipping pages. |
| **Fail only where exact numbers would give another answer** | No right answer is lost. The price is that a mistake shows only with some values, so `validate` lists the suspects. |

## How

- **Text.** `DecimalTexts` checks `==`, `!=`, `in`, a look-up in an object with numbers for keys, `distinct`, the four orderings, `sort`, `sortBy`, and the original dialect's `math.greatest` and `math.least`.
  It takes exponents, and Prometheus's `NaN`, `+Inf` and `-Inf`. Two texts that are tested for equality stay texts. `string()` around an operand or a key asks for letters; the linker sees that, since the value cannot show it.
- **Quotients.** Looking only at `a / b > c` would miss `total == 0 ? 0 : errors / total`, `* 100`, `cel.bind` and `map`. A marked number in the real run could change results, since the library does not know it.
  So an expression that both divides and compares is run a second time with `Quotient`s, and only that run's one error counts. Other expressions pay nothing. It was not timed.
- **Not covered,** since JSON has no mark for it: a quotient that an earlier step or a tool's `output` has already made an integer.
- **The upgrade.** Leaders refuse from format 4 on, in running workflows too. A step that has begun goes by the log. A worker does not know the cluster's format, so a tool's own expressions refuse as soon as it is upgraded.
  No other node evaluates those again, and the error is a failed read, an unsent write or a doubt.
- **`validate`** leaves out `a == b` where neither type is known, which is nearly always two names.

## Quotients that meet integers

The first ruling checked a quotient only against a fraction. That left the commonest spelling, `errors / total * 100 > 5`, false with no error, and so were `errors / total > 0` and `int(errors / total * 100) > 5`.
`sortBy(r, r.errors / r.total)` left the rows as they came. But release 0.2 says that `7 / 2` is 3, and programs may rest on that.

| Option | Why not, or why |
| --- | --- |
| Make `/` exact | It changes right answers and arguments in silence. |
| Check only a quotient that is then multiplied | It misses `errors * 100 / total > 5` at 5.9%, and `bytes / 1073741824 > 1` at 1.9 GiB. It breaks `n / 2 * 2 == n`. |
| Check every comparison | It breaks `n / 2 * 2 == n`, `s / 60 == 2` and `up >= n / 2 + 1`, whose meaning is plain. |
| **Check every comparison, unless the spelling would be pointless with exact numbers** | An answer is given only on proof of what was meant, or where both meanings agree. |

- `WholeDivisions` knows those spellings, and docs/reference/runbooks.md lists them. It goes by the source and not by values, or `errors / total * 100` would pass for rounding whenever the total is 100.
- Equality with an integer asks which unit it is only if the divisor is a constant and nothing scales the result. `errors / total == 0` and `ready / desired == 1` can mean either, so they are checked.
- **The price.** `s / 60 > 2` now fails from 121 to 179, and `status / 100 > 4` for 404. Nothing tells them from `ms / 100 > 4`. `validate` lists them, and the changelog has the step.
- **Only there.** The exact value was a `double`, in which `7 / 100 * 100.0` is above 7, so a right answer was refused. It is now a `Rational`, cut at 2,048 bits.
- 32 of the new rows of `MisreadNumbersTest` failed before the change.
