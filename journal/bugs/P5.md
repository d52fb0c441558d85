# P5

Found by the promises checker. It is the same bug as [K4](K4.md). Its case holds.
