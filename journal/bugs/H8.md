# H8. One `format` filled the heap

Found by the tester of connectors.

- **Showed.** A coordinator exited, and again after each restart.
- **Cause.** A result was charged only once it had been built, and `format` writes `1e-300` as 302 characters.
- **Fix.** `Forecast` gives a result's least size, and the step fails first if that is past its budget. The same holds for a precision, `split`, `join`, `regex.extractAll` and `json.decode`. Nothing more is charged, so what worked costs the same. The optional and math extensions are pinned to their versions.
- **Test.** `HugeValuesTest`. Without the forecast, three of its calls allocated 0.6 to 1.7 GB. The original case holds.
- **Also.** The test's first form also counted the garbage of building the operand, and so failed now and then, once in CI. It now subtracts that.
