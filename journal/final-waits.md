# The waits of release 0.3, run by run

`node rigs/bench/waits.mjs DIRECTORY REPORTS GROUP 41101,41102,41103`, on 3 coordinators and 3 workers. A group's runs shared the cluster and 10 cores. No run had a mismatch.

| Group | Commit | Seconds discarded; measured | Its cores, while measuring |
| --- | --- | --- | --- |
| `runbooks` | `ead43d26` | 180; 600 | 70% busy. Another job shared them during part of the warm-up. |
| `shapes` | `2dac744d` | 100; 240 | 30% busy, but full for about the last two minutes, when CI began on the same machine |
| `crowds` | `ead43d26` | 100; 240, and 60; 180 for `brownout` | 50% to 77% busy |
| `incident` | `ead43d26` | 100; 240 | Only 8, and 37% busy |

| Workload | Seed | p50 / p99, s | Times shorter | Calls; tool time | `parallel` with the opt-in | 429s |
| --- | --- | --- | --- | --- | --- | --- |
| `incident` | 41101 | 8.51 / 17.53 | 1.46 / 1.39 | 1.28; 1.49 |  |  |
| `incident` | 41102 | 8.51 / 17.99 | 1.43 / 1.39 | 1.26; 1.47 |  |  |
| `incident` | 41103 | 8.68 / 17.06 | 1.44 / 1.41 | 1.27; 1.49 |  |  |
| `incident-prepared` | 41101 | 1.96 / 9.78 | 6.35 / 2.50 | 1.11; 1.13 | 6.37 / 2.20 |  |
| `incident-prepared` | 41102 | 1.88 / 8.81 | 6.49 / 2.85 | 1.12; 1.14 | 6.47 / 2.31 |  |
| `incident-prepared` | 41103 | 1.94 / 8.37 | 6.47 / 2.88 | 1.11; 1.13 | 6.49 / 2.49 |  |
| `triage` | 41101 | 8.67 / 17.43 | 1.23 / 1.16 | 1.16; 1.28 |  |  |
| `triage` | 41102 | 8.83 / 17.53 | 1.23 / 1.15 | 1.16; 1.27 |  |  |
| `triage` | 41103 | 8.65 / 17.81 | 1.24 / 1.17 | 1.16; 1.28 |  |  |
| `triage-advised` | 41101 | 7.41 / 14.43 | 1.44 / 1.40 | 1.33; 1.39 | 1.03 / 1.03 |  |
| `triage-advised` | 41102 | 7.41 / 14.19 | 1.46 / 1.43 | 1.32; 1.38 | 1.03 / 1.04 |  |
| `triage-advised` | 41103 | 7.30 / 13.90 | 1.47 / 1.50 | 1.33; 1.39 | 1.03 / 1.03 |  |
| `triage-prepared` | 41101 | 1.30 / 11.44 | 8.16 / 1.76 | 1.10; 1.12 | 8.16 / 1.25 |  |
| `triage-prepared` | 41102 | 1.30 / 11.41 | 8.31 / 1.77 | 1.12; 1.14 | 8.33 / 1.28 |  |
| `triage-prepared` | 41103 | 1.30 / 11.41 | 8.27 / 1.83 | 1.11; 1.13 | 8.30 / 1.32 |  |
| `remedy` | 41101 | 10.98 / 30.77 | 1.11 / 1.03 | 1.13; 1.18 |  |  |
| `remedy` | 41102 | 10.76 / 31.13 | 1.09 / 1.02 | 1.12; 1.16 |  |  |
| `remedy` | 41103 | 10.92 / 30.29 | 1.10 / 1.05 | 1.14; 1.19 |  |  |
| `remedy-advised` | 41101 | 8.89 / 29.97 | 1.36 / 1.06 | 1.09; 1.11 | 1.28 / 1.02 |  |
| `remedy-advised` | 41102 | 8.72 / 30.05 | 1.35 / 1.06 | 1.08; 1.10 | 1.28 / 1.03 |  |
| `remedy-advised` | 41103 | 8.93 / 29.57 | 1.35 / 1.07 | 1.09; 1.11 | 1.28 / 1.01 |  |
| `remedy-prepared` | 41101 | 4.91 / 24.22 | 2.47 / 1.31 | 1.16; 1.24 | 2.38 / 1.21 |  |
| `remedy-prepared` | 41102 | 4.76 / 23.86 | 2.46 / 1.33 | 1.16; 1.23 | 2.37 / 1.24 |  |
| `remedy-prepared` | 41103 | 4.80 / 23.22 | 2.51 / 1.36 | 1.18; 1.25 | 2.41 / 1.26 |  |
| `unseen` | 41101 | 4.35 / 10.74 | 2.40 / 1.88 | 1.09; 1.10 |  |  |
| `unseen` | 41102 | 4.33 / 10.70 | 2.38 / 1.84 | 1.01; 1.02 |  |  |
| `unseen` | 41103 | 4.47 / 10.76 | 2.35 / 1.99 | 1.00; 1.01 |  |  |
| `aftermath` | 41101 | 13.57 / 22.43 | 1.44 / 1.23 | 1.74; 1.72 |  |  |
| `aftermath` | 41102 | 13.70 / 22.32 | 1.43 / 1.22 | 1.76; 1.76 |  |  |
| `aftermath` | 41103 | 13.79 / 23.05 | 1.42 / 1.25 | 1.74; 1.72 |  |  |
| `declare` | 41101 | 10.77 / 14.48 | 1.00 / 1.02 | 1.00; 1.00 |  |  |
| `declare` | 41102 | 10.79 / 14.25 | 1.00 / 1.05 | 1.00; 1.00 |  |  |
| `declare` | 41103 | 10.72 / 14.30 | 1.00 / 1.00 | 1.00; 1.00 |  |  |
| `declare-advised` | 41101 | 3.63 / 5.64 | 2.97 / 2.61 | 1.00; 1.00 | 2.96 / 2.60 |  |
| `declare-advised` | 41102 | 3.66 / 5.53 | 2.96 / 2.70 | 1.00; 1.00 | 2.95 / 2.65 |  |
| `declare-advised` | 41103 | 3.59 / 5.66 | 2.98 / 2.52 | 1.00; 1.00 | 2.96 / 2.39 |  |
| `storm-moment` | 41101 | 18.58 / 40.50 | 1.08 / 1.02 | 1.07; 1.12 |  |  |
| `storm-moment` | 41102 | 19.42 / 40.24 | 1.09 / 1.04 | 1.06; 1.11 |  |  |
| `storm-moment` | 41103 | 17.55 / 43.38 | 1.10 / 0.99 | 1.08; 1.13 |  |  |
| `storm-fresh` | 41101 | 15.81 / 31.95 | 1.27 / 1.29 | 0.91; 1.00 | 1.11 / 1.23 |  |
| `storm-fresh` | 41102 | 16.73 / 33.88 | 1.26 / 1.23 | 0.90; 0.99 | 1.09 / 1.14 |  |
| `storm-fresh` | 41103 | 15.05 / 33.85 | 1.29 / 1.27 | 0.91; 1.01 | 1.11 / 1.25 |  |
| `brownout` | 41101 | 23.48 / 49.32 | 1.08 / 1.02 | 1.09; 1.11 |  | 241 against 200 |
| `brownout` | 41102 | 23.53 / 49.15 | 1.08 / 1.01 | 1.09; 1.10 |  | 212 against 209 |
| `brownout` | 41103 | 23.36 / 47.45 | 1.10 / 1.01 | 1.12; 1.14 |  | 786 against 691 |

## A void run

The group `incident` first ran while another job filled its cores.

| Workload | Seed | p50 / p99, s | Times shorter | Calls; tool time | `parallel` with the opt-in | 429s |
| --- | --- | --- | --- | --- | --- | --- |
| `incident` | 41101 | 8.57 / 17.66 | 1.47 / 1.40 | 1.28; 1.50 |  |  |
| `incident` | 41102 | 8.59 / 17.99 | 1.44 / 1.40 | 1.26; 1.48 |  |  |
| `incident` | 41103 | 8.81 / 17.32 | 1.44 / 1.39 | 1.27; 1.48 |  |  |
| `incident-prepared` | 41101 | 2.06 / 10.46 | 6.09 / 2.36 | 1.12; 1.15 | 6.07 / 1.96 |  |
| `incident-prepared` | 41102 | 2.00 / 9.64 | 6.19 / 2.62 | 1.13; 1.15 | 6.20 / 1.95 |  |
| `incident-prepared` | 41103 | 2.03 / 9.73 | 6.24 / 2.48 | 1.12; 1.14 | 6.25 / 1.96 |  |

## Against release 0.2

In the lab, with `--share 0.005 --coordinators 3`. A cell is p50 / p99 in seconds, on seeds 41301 and 41302. The calls were within 0.3%.

| | `467f7b0b` | `ead43d26` |
| --- | --- | --- |
| `incident` | 8.62 / 17.97; 8.64 / 16.90 | 8.60 / 17.97; 8.67 / 16.87 |
| `chain` | 13.18 / 26.12; 13.01 / 26.11 | 13.14 / 26.37; 13.02 / 26.00 |
| `noise` | 23.57 / 44.95; 22.76 / 44.30 | The same |
| `outage` | 23.00 / 46.63; 23.21 / 46.10 | 22.88 / 46.63; 23.34 / 45.99 |

Over the small servers of `lab sweep --runs 100 --seed 41001`, shortly after `2c529083`, p50 was 0.7% shorter than 0.2's and p99 0.2% longer, in the geometric mean.
No run had a p50 over 1.05 times `parallel`'s. They had 6 writes in doubt, against 5 in 0.2 and 1 in `parallel`.

Real processes ran once, side by side on 5 cores each, with seed 41201, `--time-scale 0.5`, and all eight workloads at once from cold. None had a mismatch.
We did not measure their cores, but 0.2 was most likely starved, so **this is no fair comparison**, and the calm one was not made. The medians of `crowd` and `rush` were 1% longer.

| p50 / p99, s; calls | `467f7b0b` | `ead43d26` |
| --- | --- | --- |
| `chain` | 10.87 / 22.38; 13.5 | 7.75 / 16.43; 19.2 |
| `crowd` | 2.69 / 4.24; 6.2 | 2.72 / 3.38; 6.2 |
| `drops` | 2.57 / 41.29; 6.1 | 2.29 / 5.00; 5.4 |
| `incident` | 6.49 / 12.28; 10.7 | 4.51 / 9.13; 12.9 |
| `noise` | 12.63 / 24.45; 11.6 | 11.98 / 23.92; 11.6 |
| `outage` | 45.58 / 61.01; 11.9 | 14.84 / 25.21; 12.0 |
| `overflow` | 2.73 / 8.38; 6.5 | 2.27 / 3.71; 7.1 |
| `rush` | 21.10 / 23.66; 5.1 | 21.28 / 24.33; 5.2 |
