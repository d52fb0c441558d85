# F65

See [F63](F63.md).
