# Evaluating expressions

## The problem

The planner evaluates a step again for each guess and each real result, on a shard's one thread. It also has to know which
parts of an output later steps read, so that it guesses and keeps only those.

Reading cel-java's `CelValueConverter` showed that every selection walks the whole container under it. The first plan, lazy
`Map` wrappers over Jackson's nodes, would have gained nothing, and was dropped unbuilt.

## Options

The condition is `steps.a.hits > 100 && steps.a.series[0].service != 'db'`, on a 16 KB output with 100 series.
`EvaluationBenchmark`, in the runbook module's tests, holds every option. Figures are medians of 15 rounds of 0.2 s, on one thread
of an AMD EPYC that was busy with other work (load average 26 to 56 on 32 cores), so trust the ratios more than the values.

| Option | µs |
| --- | --- |
| Plain CEL, converting the tree each time | 20.9 |
| Plain CEL, on a tree converted beforehand | 13.6 |
| Plain CEL, on a view converted beforehand | 0.32 |
| **Paths hoisted out of the expression, with work metered** | 0.40 |

A whole step took 0.35 µs with two path arguments and 0.69 µs with that condition. Checking the 16 KB reply took 31 µs and
making its view 13 µs, so a step's cost is in its bytes and not in its expressions. An earlier run, with 9 rounds and beside
other benchmarks, gave the same order but 3.1 µs for the step with two paths.

## Choice

Hoisting, although plain CEL on small views is as fast. Each constant path is replaced by a slot, followed on the JSON tree,
and only its end is converted. These reasons were argued and not measured:

- The interpreter can reach nothing but the slots, and views are built from the same slots. A form that the analysis does not
  know makes a view larger, and cannot make it wrong. `ViewsTest` checks this on random expressions and outputs.
- A view is large when one step loops over a list. Plain CEL would then walk that list for every other path into the output.
- Errors are worded by us, and mention only the kind of a value, so they too are the same on a view and on the whole output.

We depart from CEL in two places. An integer and a fraction mix in arithmetic, because Go and JavaScript write 2.0 as `2`, so
`ratio * 100.0` would fail only when the ratio is whole. And `==`, `in` and `?:` accept operands of different static types.

## What failed

- A limit on loop turns does not bound work: one `replace('', s)` is quadratic. So each intermediate value is charged by size,
  and such functions are charged before they run.
- The budget was at first for one expression, which a `for_each` multiplied by 1,000. It is now for one evaluation of a step.
- `maxRegexProgramSize` is checked after the program is built. `((a{1000}){1000}){1000}` filled the heap, found by trying
  costly expressions. The first fix missed constant patterns, which are compiled with the expression; its test caught that.
- One integer of more than 64 bits made its whole object unreadable. A test found it. Such integers are now opaque values.
- `regex.extractAll` with `a*b|a` reads to the end of the text for each match: 5.9 s on 20,000 characters. Charging that worst case
  up front would refuse ordinary patterns on long logs. The function is now ours, and hands RE2/J a text that counts its reads. Four
  passes are paid for in advance, and the rest as they happen.

Still slow: a loop whose every turn raises an error took 0.67 s to reach the limit of 100,000 turns.

## Numbers, and selecting from text

`double("NaN") > 5` was true, so a runbook paged on a ratio with no traffic. Reading cel-java showed more of the kind. A 64-bit integer is
rounded before it is compared with a fraction, `x == x` and `x in [x]` hold for NaN by identity, `math.trunc(1e20)` gives 9.2e18, and
`?.` finds any field absent from text.

The plan was to replace the mixed overloads, as arithmetic does. That would not have reached equality inside lists, `in`, `sort`, `distinct` or
`math.greatest`, which each call the library's comparison directly, nor `?.` and `has`, which its planner handles itself. So the checked
expression's calls are pointed at our own functions, and the library still checks types. Every stored expression therefore still compiles.

I compared the first release and this on 37,000 random expressions, of which 9,900 compiled. No value changed. Those that now fail select
from a value of the wrong kind, but for one mistake of mine that the comparison found: `math.greatest` had stopped taking timestamps and strings.

NaN has no right place in a sorted list. IEEE's total order puts it last, where "take the worst" would pick it, so sorting it is an error.
`math.greatest` gives NaN, as IEEE's `maximum` does. In text NaN and the infinities are written out, since failing there would lose the page.

## Ending early, and rows

An `end` step is a barrier unless it is skipped, like a wait. The planner already guesses whether a barrier is skipped, so reads pass a guard
with no new rule. A completed end has its own output. The runbook's would read steps that never ran, and fail on just the quiet days.

`on_item_error` is a new field and not a new meaning of `on_error`, since runbooks test `steps.x != null`. The errors are in the output itself,
as rows, so that views, guesses, resumes and a new leader need nothing but the output.
