# A rig for many machines

**Problem.** [Two runs at ten times the peak](separate-machines.md) mostly measured their rig. The tools' machines dropped packets, their servers ran out of files, and a report called a late workflow a mismatch, so it said nothing of right answers.

## Tools on the workers' machines

| Option | Verdict |
| --- | --- |
| Move each server to one machine of workers | Reasoned only. Most calls would still cross the network. |
| A copy of each server on every machine | Reasoned only. A reply depends on the workflow's earlier writes and attempts, and a resend on the keys, so the copies would have to agree on every call. The audit would compare many clocks. |
| A relay on every machine, and one server behind them | Chosen. The relay holds the sockets and pads the replies. The server decides and records, from batches that leave every 2 ms. |

A machine of load, with the tools for 1,700 workflows a second, sends 10,000 packets a second, and uses 2.4 cores with its generator. The relays take 2.5 cores more. They add about 4 ms and a round trip to each call.
The servers run beside their generator, so a wait's phases are all on one clock. Jobs, and tools with TLS, cannot go through a relay.

A cold relay slows its calls as the load rises, which can look like a full server. So `stop-nodes` leaves the rig running, for a cold start of the nodes alone.

## Late and wrong

A late workflow's committed steps are audited at its deadline. Its tools then keep its record, since without its writes they would answer its later reads wrongly. At the end of the run, all its writes are held against its serial run.

## Digests

With `--digests`, the generator makes the bytes of each reply that the tool gave to the serial run's call, and takes the one with the digest that the cluster shows. A guess, or another call's reply, matches none.
Shared reads and writes, lists and envelopes would each need rules of their own, so those workloads are read whole. It has run only on one machine, and what it saves is not measured. The large runs read every output whole.

## Files

The machines that we had allow 20,000 files to a process, and the one on which we tried refused more. So `files` has not been used, and `relays` spreads the sockets over processes instead.

## What has been run

Up to 4,500 workflows a second on 18 machines: see [where the time goes](where-the-time-goes.md). A machine of load was then half idle at 1,500 a second.
