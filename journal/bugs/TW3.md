# TW3: the first object that a command printed was committed as its whole output

- **Found by.** A tester of workers, a model.
- **Showed.** A script printed two JSON objects while its worker was short of room. Its step completed with the first, where it fails aloud otherwise.
- **Cause.** If an output has not ended a second after its program, a daemon is taken to hold it, and one whole JSON value is enough. But the worker's own reader was waiting for room, with the rest in hand.
- **Fix.** That short cut needs a pipe that is empty and still held. The output is then judged only once its reader has stopped.
- **Test.** `CommandOutputTest`, with and without a daemon. Both failed before, and the tester's case holds.
- **Cost.** A daemon that prints without a pause holds its call until the time-out.
