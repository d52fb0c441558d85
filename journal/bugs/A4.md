# A4. A few bodies within the limits ended a coordinator

Found by a review of that code, by a model.

- **How it showed.** Four submissions of 14.4 MiB of nested objects ended a node with 1 GiB.
- **Cause.** The tree was built before the size was looked at, and takes forty times the text.
- **Fix.** `BodyTree` measures a large body token by token first. `ParsingTurns` has large ones parsed one at a time. `AlertStream` keeps only an alert's known texts, and counts each label. A definition is not read past 4 MiB.
- **Test.** `LargeBodiesTest`, which counts allocated bytes, and `LargeBodyTest`.
- **Case.** `bodies-fill-the-heap` holds for submissions: four 413s, and others answered within 235 ms. Its variants for alerts and definitions hold too: four 400s each, and others answered within 162 ms.
- **Cost.** Large bodies queue. An alert may have about 50,000 labels.
- **What went wrong on the way.** A first version did not count text that the parser had read ahead while it skipped something.
