# Records by position

## The problem

In a profile of `incident` at 400 workflows a second, encoding and decoding took 233 µs of a step's 1,937, and made 116 KB of its 300 KB of garbage.
Smile wrote each component's name by reflection, `Labelling` reflected again, and a value was copied into blocks and then out of them.

Several hundred records are stored or sent, and most features add to them. So a record's shape had to stay written once.

## Options

| Option | Verdict |
| --- | --- |
| Protocol Buffers, SBE or FlatBuffers | Reasoned only. Each wants a schema beside the record and code between the two, so a new component would be three changes, and a step would be built twice. |
| Kryo | Reasoned only. It reads records, but its tolerance of added fields comes from writing names or tags. Nullness and the bounds on hostile input would still be ours. |
| Jackson's Blackbird | [Tried earlier](overhead.md): 3% off the codec. |
| Method handles over each record | A throwaway prototype took 161 µs to 33. It boxed every number, and had no versions. |
| An annotation processor | Reasoned only. It cannot reach a private record, and needs a module of its own. |
| A hidden class for each record, made at first use by the JDK's class-file library | Chosen. `RecordCompiler` emits a straight line of calls, and all logic is plain Java in `ByteWriter`, `ByteReader` and `Layouts`. |

## The bytes

| Thing | Bytes |
| --- | --- |
| An encoding | The cluster's format, `P`, and the value. Smile's second byte is `:`, so one `decode` reads both for ever. |
| A record | A bit for each nullable component, and then those that are there. So one that is added last, and is nullable, reads as null from older bytes. |
| A member of a sealed interface; a constant | 16 bits of its name's hash. Its place would be shorter, but Java does not promise the order of permitted types. Two names with one tag fail `EveryRecordTest`. |
| A number | Seven bits in each byte |
| Text, `Json`, bytes, a collection | A count, and the items |

`ShapesTest` holds each released record to its order and nullness, in `layouts.txt`. `PositionalTest` pins the bytes. `EveryRecordTest` makes up values of every such record, and cuts and damages them.
A reader believes no count above the bytes that are left, and stops at a depth of 100. It does not check that a `Json` is JSON: whoever takes one from a stranger must.

A worker does not know its cluster's format. It answers by position once a coordinator has sent it anything of format 4.

## Measured

Links and the log, with the store's rows still in Smile. The profiles are of separate runs.

| For each step | Before | After |
| --- | --- | --- |
| In the codec, µs | 233 | 44 by position, and 51 in the Smile that was left |
| Its garbage, KB | 116 | 48, and 9 |

Switched off and on in one warm cluster, in windows of 7 s, a step fell from 1,531 µs to 1,457 without the JIT and RocksDB. In the other pair, while the cluster was still catching up, **it rose from 1,505 to 1,523**.
The threads that had less to do slept and woke more often, which is what [ticks](ticks.md) then took out.

## Not done

`Json` is still copied out of its message, once. As a view it would keep a whole batch on the heap for as long as one workflow lives, and a copy of 4 KB costs under 1 µs.
Only a frame's body is a `Slice`. A step is still encoded before its batch, so that replicas store it unread; that is one more copy.
