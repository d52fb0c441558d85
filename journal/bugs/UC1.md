# UC1, UC3. A fix of CR3 held pages behind a true 404

Found by a tester of that fix, which is undone. [CR3](CR3.md) has how both showed, and their causes. UC3, a stopped node's guess, stays open with it.
