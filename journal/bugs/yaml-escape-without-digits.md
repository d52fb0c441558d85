# A YAML file that ends inside an escape threw

- **Showed.** `ParserFuzzTest`, once new examples had changed what its seed draws.
- **Cause.** The parser's `NumberFormatException` is none of its own exceptions.
- **Fix.** It is reported as invalid YAML, though with no line.
