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
- **Not covered,** by the ruling: a quotient that is compared with an integer or sorted among others, and one that an earlier step or a tool's `output` has already made an integer.
- **The upgrade.** Leaders refuse from format 4 on, in running workflows too. A step that has begun goes by the log. A worker does not know the cluster's format, so a tool's own expressions refuse as soon as it is upgraded.
  No other node evaluates those again, and the error is a failed read, an unsent write or a doubt.
- **`validate`** leaves out `a == b` where neither type is known, which is nearly always two names.
