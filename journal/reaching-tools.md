# Reaching a tool: names, tokens, MCP streams and allowed hosts

## A name that moves

After a name's address changed, writes went to the new server and reads stayed on the old one for as long as their connections were busy. A read after a write could then miss it.

| Option | Why it was, or was not, chosen |
| --- | --- |
| Give connections a maximum age | Reads and writes would still disagree for that long, and every pool would be rebuilt on a timer. |
| Netty's own DNS client, which knows each record's lifetime | It bypasses the system's resolver, so names that work in `curl` could fail here. |
| One answer for each name, asked again after 2 s and consulted by every call (chosen) | Reads and writes move at the same moment, and a connection is dropped only if its address has gone. |

Asking fifteen times as often as the JVM did would meet a slow resolver fifteen times as often. So a call waits half a second at most for a new answer, and the last one serves
for up to 30 s, which was the JVM's own lifetime. It does not serve for longer, because the system's resolver does not tell an outage from a name that was deleted, whose address
may by then be another server's. A name that returns a different few of its addresses each time loses connections every 2 s; that was accepted.

The JDK refuses a name with `_` both as a server name and when it checks a certificate. That showed only in a test over TLS, after plain HTTP had passed. For such names the worker
compares the certificate's names itself.

## OAuth without a second write

Most clients answer a 401 by fetching a token and sending the request again. A gateway can answer 401 after its backend has acted, so the worker never does that for a write. That leaves a
revoked token able to fail a page. Fetching a token for every write would avoid it, but would make the token server's limits and outages the tool's. A write therefore takes a token
that is under a minute old, and an older one only if the token server does not answer.

Nimbus builds and parses the token request, and AWS's `http-auth-aws` signs. Neither sends anything: their own clients cannot say whether a request left.

## MCP

The first release read an event stream only once it had ended, took an early end for a broken call, and then deleted the session, which aborted the running tool. Claiming an older revision
would have stopped SDK servers from closing streams, but not from pinging, so streams are now read as they come and resumed. A ping that belongs to no request goes to the session's
own stream, so the worker opens that too.

How a resume ends never decides the outcome. A refused connection there would otherwise read as "nothing was sent".

An earlier fix made one JSON-RPC code unknown for a write, and left three. Servers pass on any code from inside a tool, so now none proves anything.

## Allowed hosts

Checking when a tool is applied misses tools that were defined before the limit, and those that a running workflow keeps. So each order is checked again as it leaves its leader.
The leader could have failed a barred call by itself, but only the worker knows whether it has already sent that attempt, so the order goes to the worker with a refusal in it.
Redirects and pages keep their origin, which leaves just two addresses to check, both in the definition. Names are not resolved for the check: behind a proxy the worker never learns the address.
