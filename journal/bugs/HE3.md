# HE3. One namespace's `distinct()` stopped every large reply on the workers

Found by the tester of stress.

- **Showed.** A tool's `output` called `distinct()` on 120,000 pairs with one hash. For over a minute, another namespace's compressed replies were not read.
- **Cause.** Lists and maps have no order, so a hash set compared each with every other. The budget charged only their size. That ran on the worker's one thread for large replies.
- **Fix.** `Equality` gives each item a text, which a set sorts where hashes collide. 1 still equals 1.0, and NaN nothing. The budget is unchanged. Namespaces already take turns on that thread.
- **Elsewhere.** `has()` is charged nothing for its object, yet a miss went through all its keys. For an object from JSON it no longer does.
- **Tests.** `ExpressionsTest.distinctIsQuickThoughAllItsItemsHashAlike`, which ran out of its minute before, and `askingForAnAbsentKeyDoesNotGoThroughTheObject`. `distinctKeepsOneOfEachValue` passes with both the old code and the new.
- **Cost.** None that we know of.
