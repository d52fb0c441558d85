# F64

See [F63](F63.md). The finder's script was run again at fc1b9b6b, and held, 1 run of 1.
