# Y9: expired history stayed on the disk under a decimal comma

**Fixed.** A review found it on a coordinator under `de_DE.UTF-8`: blob files held 74 of the 86 MiB sent, against 12 MiB under `C.UTF-8`.

`Database.moveBlobsOutOf` changes an option that RocksDB's Java binding passes as text. RocksDB parses it with `stod`, in the locale that the JVM has set, so 0.25 was 0.

| Option | Verdict |
| --- | --- |
| `LC_NUMERIC=C` in the launcher | `LC_ALL` outranks it, and a node's `command` runs without the launcher. |
| Write the fraction as `25e-2` | The binding prints the number itself, and takes no text. |
| Call `setlocale` when the library is loaded | Chosen: `DecimalPoint`. It covers every such option, and every way to start. |

Test: `DecimalCommaTest`.
