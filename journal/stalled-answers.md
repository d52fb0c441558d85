# Answers whose bodies never came

At peak on separate machines, a zone was cut off for 60 s. Then 187 workflows of one load generator failed with "Stream was closed", all
from one healthy coordinator, five minutes later. Both the server and the rig were at fault.

## How we found it

The rig tries another node after any failure, so a workflow can end with that error only if a single request hung until its deadline. Five minutes is
the time after which our server closes a connection that has no request open, and it does so without a GOAWAY, which matches the message. So the server thought that it
had answered, and the client was still waiting. Vert.x's client stops a request's time-out when the answer's head arrives. That left one suspect: a head without its body.

Our first guesses were a leak in a flow-control window, and a race in the client's pool. Neither survived a reading of the library. We then sent bursts of 3,000 requests from the
rig's client to a bare Vert.x 5.2.3 server, with answers of 1 to 150 KB, some at once and some after a delay.

| Server | Answers that never ended |
| --- | --- |
| Without TLS | 0 of 36,000 |
| With TLS, the first burst of four runs | 1,782, 1,696, 1,862 and 1,136 of 3,000 |
| With TLS, and answers all of 100 KB; or bursts of 900 | 0 of 6,000; 0 of 1,800 |
| With TLS, and Vert.x's other HTTP/2 server, twice | 0 of 36,000 each |

For a stuck stream, Netty said that it had room, had the connection marked as writable, and still had the stream marked as not. Vert.x sends a head at once, but holds a body until that mark
changes. We infer, without having traced it, that under TLS the notice of a full connection is deferred, and that a connection which fills and empties before it arrives seems never to have changed.
A burst opens extra connections, which get no later traffic to shake them loose. That is why it took a lost zone, and struck one generator.

## What we changed

| Option | Verdict |
| --- | --- |
| Vert.x's multiplexing server everywhere | With it, plain HTTP/1.1 requests were never answered. A test hung. |
| That server under TLS only | Chosen. `ServerTest` failed three times of three without it, and now runs its stops, downloads and cancels over TLS too. |
| A write buffer so large that it never fills | Not built. Pings would wait behind megabytes of answers. |

The rig now times a request to the end of its body. The Java client and the fault runs never had the fault: they speak HTTP/1.1, and already timed the whole answer.
Any other HTTP/2 client over TLS could have met it, browsers included.
