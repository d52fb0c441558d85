# P7

Found by the promises checker. It is the same bug as [K7](K7.md).
