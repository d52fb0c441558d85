# B2. A stale dialog lifted another admin's hold

Found by a test in a browser, by a model.

- **How it showed.** "Release…" was confirmed after the hold had been replaced.
- **Cause.** A change of a hold did not say which hold it meant.
- **Fix.** The console sends `if_held_at`. From format 3 every replica compares it as it applies the command; before that, the node that is asked does.
- **Test.** `HoldsTest`, and `OnCallTest` in the browser.
- **Case.** There is none.
- **Cost.** Below format 3, a hold that is set during the request itself can still be lifted.
