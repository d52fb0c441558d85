# The final check of 0.4, and its rehearsal

## Finds

| What | State |
| --- | --- |
| [A lost majority forgets a growth](bugs/forgotten-growth.md), and its shards stay stopped. | Open. The 500 that came with it is mended. |
| An optional read at a tool that was down took up to 394 s, not 15 s, while a fault came about every 30 s. With no fault it took 16 s. | Open, by design: after a change of leader, [a lost copy](asking-about-copies.md) may have caused each refusal for one `timeout`, and each change begins that anew. Nothing but a `deadline` bounds the sum. |
