# A1. One connection with no token ended a coordinator

Found by a review of that code, by a model.

- **How it showed.** 90,000 requests for `/openapi.yaml` over HTTP/2, with no answer read, filled a heap of 4 GiB.
- **Cause.** Nothing counted the answers that waited to leave, or the refused streams that were kept open.
- **Fix.** `Backlog` counts both for each connection. Past an eighth of the heap, the connection that holds most is closed. Assets are read once.
- **Test.** `GreedyClientsTest`. With the bound lifted, its five tests of this fail.
- **Case.** `unread-answers` holds: the client is cut off after 6,750 answers.
- **Cost.** A slow reader can be cut off while the node is at the bound. An answer that leaves at once is not counted.
