# F64

See [F63](F63.md).
