# U9. `pages` lost items

Found by trying the product as a new user would.

- **Showed.** A part of an earlier cursor was sent again, and some `Link` headers were taken for the last page.
- **Cause.** Each cursor was laid over the one before, and `Link` was searched without its quoting.
- **Fix.** A part that `next` names, and has no value for, is dropped. The first fix dropped every earlier part: see [F31](F31.md). `Link` is scanned parameter by parameter, and one that mentions `next` and cannot be read fails the read.
- **Test.** `PagesTest`, which failed before. The original case holds.
