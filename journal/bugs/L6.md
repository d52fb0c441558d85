# L6. A start time that had been a repeat paged later

Found by a review of that code, by a model.

- **How it showed.** With two Alertmanagers, a second page came as the incident ended.
- **Cause.** A firing kept only its first and its latest start time, and the first pushed out the latest.
- **Fix.** The first never does. From format 3, eight more are kept.
- **Test.** `FiringsTest`.
- **Case.** `repeat-pages-at-the-end` holds.
- **Cost.** None.
