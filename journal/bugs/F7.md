# F7. Four smaller ones

Found by the second tester of clients and connectors. [Three faults of connectors](F7-worker.md) are fixed. **The fourth is open.**

- **Showed.** To HTTP/1.0 with keep-alive, a large answer has no length, and its connection is still open after 10 s. That row of the finder's script still shows it.
- **Cause.** `Responder.stream` relies on chunks, which HTTP/1.0 lacks.
- **Test.** `OldProtocolTest` is marked as failing.
- **Why it is open.** No fix has been tried, and the API promises only HTTP/1.1 and HTTP/2. Such an answer could end by closing its connection.
