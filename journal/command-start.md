# How soon a command starts

`forkline list` took 0.6 to 0.9 s, for a request that the server answers in tens of milliseconds. A log of class loads and a
sampling profile showed where it went: a third of the CPU in the C1 compiler, and the rest in setting up picocli, Jackson, the
JDK's HTTP client and its trusted authorities.

All figures are medians of CPU time for `list`, over 9 to 15 alternating runs. The machine's load was 70 to 240 on 32 cores, which
roughly doubles them, so compare within a row only.

| Option | Before, ms | After, ms | Kept |
| --- | --- | --- | --- |
| No trust store for plain HTTP, the client set up on a second thread, and more commands in the class archive | 1,013 | 910 | yes |
| `-XX:CompileThresholdScaling=10` | 804 | 554 | yes |
| The same with 40 | 804 | 595 | no |
| An ahead-of-time cache (`-XX:AOTCacheOutput`) in place of the archive | 910 | 926 | no |
| A static archive in place of the dynamic one | 910 | 827 | no |
| The same, once the threshold was scaled | 554 | 555 | no |
| **All that was kept, through `bin/forkline`** | 942 | 680 | |

`validate` on the examples went from 1,920 to 1,427 ms, and `--version` from 886 to 611.

We expected most from the ahead-of-time cache. It leaves out picocli, whose classes are in Java 5's format.
`HttpURLConnection` would spare the client's set-up, but it can resend a request by itself, so we did not try it.

`forkline node` still starts a short JVM before the node's own. The node's flags depend on its role, and the role is in a
YAML or JSON file that only Java can read properly. That JVM now has the archive too: 581 ms before and 409 after, for `node --help`.

## A second look

We timed each interface on three coordinators and four overloaded cores. These are medians, in milliseconds.

| | Small | Large |
| --- | --- | --- |
| Submit | 14 | 31 for 200 KB |
| Get | 6 | 6 for 200 KB, 33 for 2 MB, 17 for 2,000 steps |
| Events of an ended workflow | 5 | 5, 77 and 18 for the same |
| List | 33 for 50 | 32 for 400 |
| A command | 730 to 960 | 1,010 for 2 MB |

So the command's start is the worst gap by far, and **it is only a little smaller**: 688 ms of CPU became 623, and 618 ms of waiting 583, over 11 alternating runs.
It now sets up no TLS for plain HTTP, and picocli no longer opens every jar in search of Groovy. The JDK's HTTP client still does so, in search of a logger, but on another thread.
An ahead-of-time cache again gained next to nothing (574 against 584), and the interpreter alone lost (822). The rest is the first run of picocli, Jackson and that client.

## picocli in a newer format

A class archive leaves out classes of Java 5's format, as picocli's are, so each command loaded and verified them. The build now rewrites them (`JarModernizer`).
These are the median and the least of 11 alternating runs of `list`, in milliseconds, on four cores of a busy machine.

| | The class archive | An ahead-of-time cache |
| --- | --- | --- |
| picocli as it comes | 512; 441 | 472; 393 |
| Rewritten | **382; 337** | 336; 272 |

The cache gains 46 ms more, but takes over 10 s to make. The first command after each build would wait for that, which some 200 commands would only just earn back. So the archive stays.

## A long workflow

A chain of 2,000 reads took 2 ms a step against an instant tool, and we suspected work that grows with the length. There is none to
speak of. Once warm, the coordinator spent 0.34 ms of CPU on each step of that chain, and 0.19 to 0.21 ms on each of 2,000 independent reads run
serially, against 0.16 to 0.24 for 250 (three runs each, one coordinator). We take the rest for the trip through a worker to the tool and back, and changed nothing.
