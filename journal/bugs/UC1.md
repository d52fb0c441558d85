# UC1. A fix of CR3 held pages behind a true 404

Found by a tester of that fix, which is undone. [CR3](CR3.md) has how it showed, and its cause.
