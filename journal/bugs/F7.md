# F7. Four smaller ones

Found by the second tester of clients and connectors. Three are [faults of connectors](F7-worker.md), and this is the fourth.

- **Showed.** To HTTP/1.0 with keep-alive, a large answer had no length, and its connection was still open after 10 s.
- **Cause.** `Responder.stream` relied on chunks, which HTTP/1.0 lacks.
- **Fix.** Such an answer says `Connection: close`, and ends by closing. That covers event streams and backups too.
- **Test.** `OldProtocolTest`, which failed before, and now also reads the answer to its end.
- **Case.** All four rows hold.
- **Cost.** None. HTTP/1.0 cannot tell such an answer from one that broke off, but by its content.
