# U2: a hold missed the writes that queued at a command

With `at_once: 1`, writes waited in their worker, which counts as released. So they began seconds after a hold or a cancel was answered, and each time one came too late, the next got twice as long.

A write that finds no place is now refused like a 429, and waits at its leader. "Not sent" was no use for that: it is retried at once, with a wider window.
`CommandsTest.aWriteThatWaitsForAPlaceIsStoppedByACancel` checks it.
