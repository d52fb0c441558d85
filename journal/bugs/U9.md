# U9. `pages` lost items

Found by trying the product as a new user would.

- **Showed.** A part of an earlier cursor was sent again, and some `Link` headers were taken for the last page.
- **Cause.** Each cursor was laid over the one before, and `Link` was searched without its quoting.
- **Fix.** A cursor is laid over the step's own arguments. `Link` is scanned parameter by parameter, and one that mentions `next` and cannot be read fails the read.
- **Test.** `PagesTest`, which failed before. The original case holds.
