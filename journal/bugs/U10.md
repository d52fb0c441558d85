# U10. The command line garbled text where a locale was missing

Found by a model, trying the product as a new user would.

- **How it showed.** `Zürich` was submitted with two replacement characters.
- **Cause.** The launcher knew only the names `C` and `POSIX`.
- **Fix.** It asks `locale charmap`. An argument that still holds a replacement character is refused.
- **Test.** `LocaleTest`. Its test of the refusal fails when that is taken out.
- **Case.** `missing-locale` holds.
- **Cost.** One more process at each start.
