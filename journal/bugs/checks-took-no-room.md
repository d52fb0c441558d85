# Large outputs of `settle` ended coordinators

- **Showed.** The checks of 2,000 writes each made an `output` of 3.8 MB from a reply of 20 kB, at the same moment. Two of three coordinators of 1 GiB ran out of memory.
- **Cause.** A search took no room at all. Stories showed the same for a large question, which it keeps to its end, and for a write's large arguments, which a new leader loaded for all its searches at once.
- **Fix.** A `WriteSearch` has one `LogRoom` for all three, so it never holds one portion while it waits for another. Its time stands still during a wait, which so causes no doubt.
  A reply stays in its call's room until it has been judged, or waiting replies would have taken the outputs' place.
- **Tests.** Three stories in `LogRoomTest`, which each held 4 MB before, for a room of 0.5.
- **Left.** A search with a large question keeps that while it waits for a still larger output's room.
