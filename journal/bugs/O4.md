# O4. Two restores of one backup had one id

Found by following the manual. It is [S4](S4.md).
