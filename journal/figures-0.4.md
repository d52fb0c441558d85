# The figures of release 0.4, run by run

The earlier figures were single runs on busy cores. These are from a 32-core machine that ran nothing else, though its host had other tenants. *Host wait* is the seconds for which all its cores together waited for the host in a run. We call a run with over 500 starved.

## The wait

`node rigs/bench/waits.mjs REPORTS SEED --launcher RELEASE/bin/forkline`. Eight groups run at once, each on four cores with three coordinators and two workers. The generator was 0.4's for both releases.
`4cd04b30` and `e749e84a` alternated. The gate then changed (169f7565), so `6004acf8` ran the same seeds again, by itself.

A cell is p50/p99/median first write in seconds with guesses, the same for `parallel`, calls;tool time over `parallel`'s, and `serial` where it ran. A row with no `parallel` of its own is compared with the plain row's.
`:q` is one alert in 6.5 s at a tenth of the times, scaled back, with two or three seeds pooled. `:x2` is the 80 s after the load doubles. 0.3 has no hints, so it could not run the advised, prepared and drafted rows.
`incident` and `chain` measured 5,700 workflows a run, and most other rows 300 to 1,900, so their p99 rests on 3 to 19 workflows. `rush` has 68.

| | Workflows checked | Host wait | Each group's cores, % busy |
| --- | --- | --- | --- |
| `4cd04b30` | 119,844; 121,035; 121,960 | 626; 50; 13 | 43 to 81; 34 to 83; 35 to 83 |
| `e749e84a` | 127,426; 128,901; 129,902 | 1,478; 3; 6 | 54 to 85; 37 to 83; 40 to 84 |
| `6004acf8` | The same | 181; 131; 13 | 40 to 85; 37 to 84; 38 to 82 |

None was wrong, late or unchecked. Each release had the same 72, 59 and 57 doubts, all after a reply that a tool lost. The busiest group was always `opt-ins`, and we did not find out why.

### 4cd04b30

| Row | 140001 | 140011 | 140021 |
| --- | --- | --- | --- |
| `incident` | 9.52/19.8/6.3 12.68/25.1/9.1 1.18;1.34 18.56/34.0/14.8 | 8.63/17.7/5.7 12.30/24.4/9.0 1.24;1.44 18.08/32.9/14.5 | 8.50/17.6/5.7 12.31/23.8/9.0 1.24;1.45 18.07/32.9/14.7 |
| `chain` | 12.77/24.7/9.7 24.10/45.8/20.9 1.58;1.72 24.11/45.5/20.9 | 12.21/24.0/9.4 23.43/43.9/20.5 1.60;1.72 23.44/43.9/20.5 | 12.05/23.6/9.2 23.35/44.3/20.4 1.60;1.73 23.34/44.3/20.4 |
| `triage:q` | 10.51/26.4/8.2 11.94/28.4/9.8 1.07;1.12 | 9.65/18.4/7.7 11.02/20.2/9.0 1.08;1.14 | 9.50/19.0/7.7 10.86/20.5/9.0 1.07;1.11 |
| `incident:q` | 11.23/26.2/7.5 13.39/31.4/9.5 1.10;1.16 | 10.80/22.0/7.8 12.47/25.7/9.3 1.10;1.18 | 10.70/22.1/7.5 12.48/23.8/9.1 1.07;1.11 |
| `remedy:q` | 13.47/41.5/3.1 14.04/42.9/3.3 1.02;1.04 | 11.80/30.2/2.3 12.02/30.5/2.4 1.03;1.05 | 11.89/30.7/2.5 12.14/30.9/2.7 1.02;1.03 |
| `triage:q-get` | 16.57/35.0/14.7 1.00;1.00 | 15.45/27.6/14.1 1.00;1.00 | 15.38/27.7/13.9 1.00;1.00 |
| `incident:q-get` | 19.00/39.7/15.3 1.00;1.00 | 18.56/34.5/15.2 1.00;1.00 | 18.43/33.9/14.9 1.00;1.00 |
| `triage` | 9.97/19.6/7.9 10.98/21.1/9.1 1.08;1.13 15.36/28.0/13.9 | 9.46/19.0/7.6 10.76/20.2/8.9 1.09;1.16 15.23/29.3/13.9 | 9.05/18.2/7.3 10.42/19.2/8.7 1.09;1.14 14.79/27.6/13.5 |
| `triage:get` | 15.33/28.1/13.9 1.00;1.00 | 15.22/29.3/13.9 1.00;1.01 | 14.78/27.6/13.5 1.00;1.00 |
| `incident:5` | 10.16/20.3/7.0 12.49/23.9/9.1 1.11;1.20 | 9.43/21.2/6.5 12.16/25.1/8.9 1.16;1.29 | 9.85/21.1/6.8 12.60/24.1/9.0 1.15;1.24 |
| `incident:get` | 18.53/33.7/14.8 1.00;1.00 | 18.25/33.1/14.6 1.00;1.01 | 18.13/34.1/14.7 1.00;1.00 |
| `remedy` | 12.23/30.7/2.5 12.39/31.1/2.6 1.02;1.04 | 11.87/30.9/2.3 12.09/31.9/2.5 1.03;1.05 | 11.74/30.8/2.3 11.89/30.7/2.3 1.02;1.03 |
| `aftermath` | 19.12/28.2/0.0 19.14/28.3/0.0 1.00;1.01 | 19.07/27.5/0.0 19.06/27.5/0.0 1.01;1.01 | 19.03/27.8/0.0 19.03/27.9/0.0 1.00;1.01 |
| `aftermath:x2` | 19.71/32.3/0.1 19.40/29.3/0.1 1.00;1.01 | 19.27/28.8/0.0 19.12/28.1/0.0 1.00;1.01 | 19.11/32.9/0.0 18.88/28.4/0.0 1.00;1.01 |
| `storm` | 22.10/53.3/15.2 22.38/56.3/15.7 1.05;1.08 | 19.06/41.7/12.6 20.46/42.4/14.9 1.06;1.09 | 20.37/42.7/15.0 21.14/41.8/16.0 1.05;1.08 |
| `storm:cold` | 56.90/68.3/38.9 33.73/58.5/31.4 1.06;1.08 | 45.30/59.2/29.9 21.80/40.2/17.4 1.04;1.05 | 44.84/57.6/29.1 22.43/40.9/17.1 1.02;1.03 |
| `outage` | 26.62/50.9/23.0 27.47/51.4/24.0 1.05;1.06 | 24.52/46.4/21.5 25.99/49.0/22.7 1.07;1.07 | 24.79/47.1/21.6 25.40/48.4/22.3 1.04;1.05 |
| `outage:cold` | 30.77/54.6/26.7 30.15/56.5/26.3 1.05;1.07 | 29.61/46.8/26.1 24.08/46.8/21.1 1.05;1.06 | 31.23/46.6/27.3 24.01/43.1/20.9 1.02;1.03 |
| `noise` | 23.68/44.5/20.7 23.67/44.3/20.6 1.00;1.01 | 23.66/45.1/20.6 23.69/45.1/20.6 1.00;1.01 | 23.39/43.7/20.2 23.43/43.7/20.3 1.00;1.01 |
| `small` | 3.21/7.6/0.0 5.54/8.7/0.0 1.37;1.38 | 3.24/8.1/0.0 5.45/9.5/0.0 1.33;1.35 | 3.14/8.4/0.0 5.55/9.1/0.0 1.34;1.34 |
| `crowd` | 5.21/6.4/0.0 5.15/6.0/0.0 1.22;1.22 | 5.24/6.4/0.0 5.11/6.1/0.0 1.23;1.22 | 5.08/6.2/0.0 5.08/6.0/0.0 1.22;1.22 |
| `overflow` | 4.49/7.0/3.4 6.19/7.2/5.2 1.16;1.16 | 4.55/6.9/3.5 6.14/7.0/5.1 1.17;1.17 | 4.94/7.0/3.9 6.09/7.0/5.1 1.14;1.14 |
| `drops` | 4.94/6.0/0.0 5.18/6.0/0.0 1.06;1.06 | 4.88/5.9/0.0 5.08/5.9/0.0 1.05;1.04 | 4.92/6.1/0.0 5.10/6.1/0.0 1.05;1.04 |
| `rush` | 42.80/47.8/0.0 42.20/47.8/0.0 1.08;1.08 | 43.12/48.8/0.0 42.42/48.2/0.0 1.05;1.05 | 42.32/47.6/0.0 41.32/47.0/0.0 1.08;1.08 |

### e749e84a

| Row | 140001 | 140011 | 140021 |
| --- | --- | --- | --- |
| `incident` | 8.90/17.9/5.9 12.77/25.3/9.2 1.24;1.43 18.50/33.8/14.8 | 8.49/17.0/5.6 12.65/24.6/9.2 1.27;1.48 18.27/33.1/14.7 | 8.38/17.0/5.5 12.45/23.9/9.0 1.28;1.50 18.24/33.0/14.8 |
| `chain` | 12.36/23.8/9.4 23.83/45.3/20.7 1.62;1.74 23.83/45.3/20.7 | 12.23/23.6/9.3 23.64/44.0/20.7 1.61;1.74 23.63/44.1/20.7 | 12.14/23.5/9.2 23.55/44.4/20.5 1.61;1.74 23.55/44.5/20.5 |
| `triage:q` | 10.87/22.4/8.8 11.92/22.8/9.8 1.05;1.07 | 10.05/20.4/8.3 11.28/21.8/9.4 1.05;1.08 | 9.49/19.6/7.7 11.06/20.7/9.2 1.12;1.22 |
| `incident:q` | 13.10/26.1/9.4 14.13/28.2/10.6 1.06;1.08 | 13.02/26.7/9.9 13.83/28.3/10.5 1.10;1.15 | 12.14/23.4/8.9 14.30/27.4/10.7 1.08;1.15 |
| `agent-drafted:q` | 17.52/30.9/17.1 26.90/38.4/26.2 1.69;1.42 | 15.01/31.3/14.7 26.48/38.8/25.9 2.09;1.75 | 14.50/27.7/14.1 26.26/37.2/25.7 2.27;1.85 |
| `remedy:q` | 12.17/32.7/2.8 12.91/32.5/3.1 1.11;1.14 | 10.82/29.8/2.2 11.96/30.6/2.4 1.20;1.34 | 11.10/29.8/2.3 12.07/30.9/2.7 1.19;1.28 |
| `triage:q-get` | 10.10/20.8/8.2 1.14;1.24 | 9.61/19.9/7.6 1.13;1.23 | 9.47/19.2/7.6 1.13;1.21 |
| `incident:q-get` | 12.52/24.5/9.1 1.08;1.12 | 12.04/25.7/9.2 1.08;1.15 | 12.68/25.4/9.4 1.07;1.10 |
| `triage` | 9.82/20.2/7.8 11.54/23.6/9.7 1.09;1.15 15.29/27.8/13.9 | 9.61/21.6/7.6 11.26/23.4/9.4 1.08;1.15 15.29/29.4/13.9 | 9.03/18.3/7.3 10.91/20.3/9.0 1.12;1.20 14.84/27.6/13.6 |
| `triage:get` | 9.33/19.7/7.4 1.11;1.18 | 9.40/20.2/7.5 1.10;1.18 | 8.74/18.3/7.0 1.13;1.23 |
| `incident:5` | 9.28/18.5/6.2 12.78/23.7/9.3 1.18;1.34 | 9.08/18.3/6.1 12.50/25.2/9.2 1.22;1.42 | 8.79/18.5/5.9 12.87/24.1/9.4 1.27;1.46 |
| `incident:get` | 9.58/20.1/6.6 1.16;1.30 | 9.31/18.8/6.3 1.19;1.35 | 8.91/18.6/6.0 1.26;1.47 |
| `remedy` | 11.56/30.7/2.5 12.32/30.8/2.6 1.07;1.09 | 11.44/31.6/2.4 12.29/31.8/2.5 1.08;1.11 | 11.05/30.0/2.2 12.07/30.8/2.4 1.12;1.16 |
| `triage-advised` | 7.20/14.3/4.6 1.58;1.79 | 7.22/14.6/4.6 1.57;1.79 | 6.97/12.9/4.4 1.57;1.78 |
| `triage-prepared` | 1.37/11.7/0.0 1.15;1.17 | 1.28/11.5/0.0 1.10;1.12 | 1.28/10.6/0.0 1.16;1.20 |
| `agent-drafted` | 13.54/23.5/13.0 25.87/37.3/25.5 2.19;1.78 | 13.44/22.0/13.0 25.78/39.7/25.3 2.16;1.77 | 13.58/21.9/13.1 26.19/37.9/25.7 2.18;1.78 |
| `aftermath` | 13.46/20.4/0.0 19.07/28.2/0.0 1.76;1.73 | 13.70/22.5/0.0 19.18/27.6/0.0 1.75;1.74 | 13.71/22.6/0.0 19.17/28.0/0.0 1.74;1.71 |
| `aftermath:x2` | 18.16/27.0/0.3 19.09/28.6/0.1 1.33;1.32 | 18.69/27.4/0.3 19.25/28.1/0.0 1.35;1.35 | 18.34/27.4/0.3 18.96/28.5/0.0 1.35;1.35 |
| `storm` | 22.93/48.8/14.0 23.50/47.9/15.3 1.04;1.07 | 22.29/46.5/13.7 22.87/46.5/15.1 1.05;1.07 | 22.69/46.2/14.9 23.46/47.0/16.4 1.04;1.07 |
| `storm:cold` | 25.66/47.3/20.5 25.94/47.0/20.8 1.05;1.07 | 24.89/50.8/19.0 24.29/46.2/18.7 1.04;1.07 | 28.40/47.4/19.1 25.88/46.6/18.2 1.04;1.06 |
| `outage` | 32.95/47.7/29.5 25.58/50.0/22.3 1.05;1.06 | 24.97/46.7/21.8 26.16/49.3/23.0 1.07;1.07 | 25.99/47.2/22.7 25.64/48.0/22.5 1.04;1.05 |
| `outage:cold` | 25.50/45.9/22.0 24.65/45.5/21.3 1.06;1.09 | 27.15/46.2/23.3 24.16/47.0/21.1 1.06;1.07 | 37.39/45.1/33.3 24.18/43.3/20.9 1.02;1.03 |
| `noise` | 23.42/44.7/20.4 23.37/44.6/20.4 1.00;1.01 | 23.81/45.0/20.7 23.78/45.2/20.7 1.00;1.01 | 23.54/43.9/20.4 23.55/43.8/20.4 1.00;1.01 |
| `small` | 3.16/8.1/0.0 5.51/8.8/0.0 1.43;1.44 | 3.20/7.9/0.0 5.46/9.4/0.0 1.37;1.38 | 3.20/8.3/0.0 5.55/9.0/0.0 1.38;1.37 |
| `crowd` | 5.21/6.6/0.0 5.12/6.1/0.0 1.23;1.23 | 5.25/6.5/0.0 5.11/6.1/0.0 1.22;1.22 | 5.11/6.3/0.0 5.07/5.9/0.0 1.23;1.23 |
| `overflow` | 6.14/7.4/5.1 6.18/7.4/5.1 1.04;1.03 | 4.50/6.9/3.4 6.13/7.0/5.1 1.18;1.18 | 4.77/7.0/3.8 6.08/7.0/5.1 1.16;1.16 |
| `drops` | 5.01/5.9/0.0 5.15/6.0/0.0 1.04;1.04 | 4.88/6.0/0.0 5.07/5.9/0.0 1.05;1.05 | 4.94/6.3/0.0 5.10/6.1/0.0 1.05;1.04 |
| `rush` | 43.52/48.8/0.0 42.44/47.9/0.0 1.11;1.11 | 43.41/48.7/0.0 42.62/47.7/0.0 1.08;1.08 | 42.06/47.6/0.0 42.04/47.0/0.0 1.09;1.08 |

### 6004acf8

| Row | 140001 | 140011 | 140021 |
| --- | --- | --- | --- |
| `incident` | 8.72/17.6/5.8 12.56/24.9/9.0 1.25;1.45 18.39/33.7/14.7 | 8.53/17.0/5.6 12.73/24.7/9.3 1.26;1.47 18.29/33.0/14.7 | 8.37/17.1/5.5 12.56/23.9/9.2 1.27;1.50 18.27/33.1/14.7 |
| `chain` | 12.24/23.2/9.3 23.71/45.1/20.6 1.62;1.74 23.70/45.1/20.6 | 12.23/23.7/9.3 23.63/44.0/20.7 1.61;1.74 23.63/44.0/20.7 | 12.13/23.4/9.2 23.54/44.5/20.5 1.61;1.73 23.55/44.5/20.5 |
| `triage:q` | 10.68/23.0/8.8 11.48/21.8/9.5 1.04;1.05 | 10.60/21.6/8.5 11.22/21.3/9.4 1.03;1.04 | 9.78/20.2/8.0 11.09/21.0/9.3 1.06;1.08 |
| `incident:q` | 11.93/23.1/8.6 13.42/27.1/10.1 1.08;1.10 | 12.88/26.8/9.9 14.29/29.9/11.1 1.05;1.08 | 12.64/25.2/9.3 13.73/26.2/10.2 1.05;1.07 |
| `agent-drafted:q` | 15.28/32.1/15.0 26.16/37.4/25.6 2.12;1.77 | 22.19/36.5/21.3 26.44/38.9/25.9 1.28;1.17 | 20.99/34.4/20.3 26.20/37.2/25.6 1.49;1.30 |
| `remedy:q` | 11.26/30.4/2.7 12.02/31.5/2.8 1.11;1.16 | 11.37/31.0/2.3 11.98/30.6/2.4 1.10;1.13 | 11.03/30.3/2.3 11.99/31.0/2.7 1.19;1.29 |
| `triage:q-get` | 10.41/21.7/8.4 1.05;1.07 | 9.75/19.9/7.8 1.11;1.21 | 9.55/19.3/7.4 1.15;1.26 |
| `incident:q-get` | 12.14/24.0/9.0 1.05;1.07 | 12.20/26.2/9.3 1.13;1.20 | 12.75/24.7/9.6 1.04;1.05 |
| `triage` | 9.28/19.6/7.4 11.35/22.9/9.6 1.10;1.16 15.18/27.7/13.9 | 10.24/22.9/8.2 11.27/23.4/9.4 1.07;1.11 15.29/29.4/13.9 | 8.92/18.0/7.1 10.79/20.4/9.0 1.12;1.21 14.84/27.6/13.6 |
| `triage:get` | 9.45/19.9/7.5 1.09;1.14 | 10.46/23.0/8.5 1.06;1.11 | 8.92/18.4/7.0 1.12;1.21 |
| `incident:5` | 10.39/23.3/7.2 16.12/31.2/12.4 1.13;1.21 | 10.05/22.1/7.1 12.92/25.4/9.4 1.13;1.24 | 9.33/18.6/6.3 13.05/24.6/9.6 1.23;1.39 |
| `incident:get` | 11.08/21.8/7.9 1.08;1.15 | 9.34/19.7/6.3 1.18;1.33 | 9.25/19.2/6.2 1.25;1.44 |
| `remedy` | 11.67/30.5/2.4 12.14/30.7/2.6 1.06;1.08 | 11.63/31.6/2.4 12.25/31.9/2.5 1.06;1.08 | 11.22/30.5/2.3 12.08/31.0/2.4 1.08;1.10 |
| `triage-advised` | 7.23/14.1/4.5 1.59;1.80 | 7.17/14.4/4.6 1.57;1.79 | 6.92/12.9/4.4 1.58;1.81 |
| `triage-prepared` | 1.32/11.8/0.0 1.15;1.17 | 1.29/11.4/0.0 1.10;1.12 | 1.29/10.6/0.0 1.16;1.20 |
| `agent-drafted` | 13.29/22.6/12.8 25.87/37.3/25.4 2.18;1.76 | 13.35/21.8/12.9 25.82/39.7/25.4 2.18;1.78 | 13.70/22.3/13.2 26.22/37.9/25.8 2.17;1.78 |
| `aftermath` | 13.47/20.3/0.0 19.01/28.1/0.0 1.75;1.71 | 13.41/21.6/0.0 19.16/27.6/0.0 1.77;1.76 | 13.64/22.7/0.0 19.16/28.0/0.0 1.76;1.73 |
| `aftermath:x2` | 18.29/29.4/0.2 18.96/28.7/0.0 1.30;1.29 | 18.55/26.8/0.3 19.27/28.2/0.0 1.36;1.36 | 18.25/27.1/0.3 18.95/28.4/0.0 1.36;1.35 |
| `storm` | 22.56/47.9/13.9 23.10/47.8/15.2 1.04;1.06 | 21.88/45.9/13.2 22.53/46.2/15.0 1.05;1.07 | 22.47/46.2/14.9 23.49/46.3/16.4 1.04;1.06 |
| `storm:cold` | 25.67/51.7/21.2 25.55/46.3/20.4 1.05;1.08 | 24.03/48.8/18.2 23.93/45.9/18.8 1.04;1.06 | 29.27/46.5/20.4 26.05/46.7/18.4 1.03;1.06 |
| `outage` | 25.61/47.6/22.2 25.44/49.3/22.2 1.05;1.06 | 25.44/46.9/21.9 26.18/49.1/23.0 1.07;1.08 | 26.22/47.7/22.9 25.85/48.7/22.5 1.03;1.04 |
| `outage:cold` | 25.78/45.7/22.2 24.45/45.5/21.2 1.05;1.07 | 27.84/46.6/23.5 24.32/47.1/21.1 1.05;1.06 | 30.10/43.9/26.3 24.11/43.1/20.9 1.03;1.04 |
| `noise` | 23.28/44.4/20.3 23.30/44.3/20.3 1.00;1.01 | 23.79/45.2/20.7 23.79/45.2/20.8 1.00;1.01 | 23.54/43.9/20.3 23.52/43.8/20.3 1.00;1.01 |
| `small` | 3.33/7.9/0.0 5.48/8.8/0.0 1.40;1.42 | 3.21/8.2/0.0 5.45/9.4/0.0 1.36;1.37 | 3.38/8.5/0.0 5.54/9.0/0.0 1.29;1.29 |
| `crowd` | 5.14/6.6/0.0 5.08/6.0/0.0 1.23;1.23 | 5.21/6.4/0.0 5.12/6.1/0.0 1.22;1.22 | 5.06/6.3/0.0 5.08/5.9/0.0 1.22;1.22 |
| `overflow` | 6.11/7.4/5.1 6.12/7.2/5.1 1.01;1.01 | 4.69/6.9/3.7 6.15/7.1/5.1 1.16;1.16 | 6.05/7.2/5.1 6.08/7.0/5.1 1.01;1.01 |
| `drops` | 4.93/5.9/0.0 5.11/5.9/0.0 1.06;1.06 | 4.86/5.9/0.0 5.08/5.9/0.0 1.07;1.07 | 4.59/6.3/0.0 5.10/6.0/0.0 1.08;1.08 |
| `rush` | 43.51/49.3/0.0 42.37/47.7/0.0 1.11;1.10 | 43.26/48.2/0.0 42.43/47.8/0.0 1.08;1.08 | 42.77/48.2/0.0 41.97/46.8/0.0 1.10;1.10 |

### In the lab

`c17b211a` and 0.3, at one alert in 6.5 s. *Long* discards 2,000 s and measures 9,000, and *short* 1,700 and 1,900, as the real runs did. *Tenth* is the short run with every time divided by ten. Cells are as above, without the first write.

| Run | 140001 | 140011 | 140021 |
| --- | --- | --- | --- |
| long `incident`, 0.3 | 9.45/18.86 12.12/25.00 1.17;1.31 | 9.43/19.47 12.26/23.88 1.17;1.31 | 10.21/22.17 12.12/24.72 1.12;1.13 |
| long `incident`, 0.4 | 9.95/19.88 15.01/27.91 1.50;1.91 | 10.29/21.54 12.36/24.85 1.49;1.92 | 8.58/18.56 13.13/27.01 1.60;2.06 |
| long `remedy`, 0.3 | 11.64/29.79 11.95/30.36 1.03;1.05 | 11.59/31.46 11.97/31.65 1.03;1.04 | 11.19/30.33 11.53/31.40 1.03;1.05 |
| long `remedy`, 0.4 | 10.19/27.78 11.95/30.36 1.39;1.61 | 10.17/29.06 11.97/31.65 1.38;1.57 | 10.10/28.12 11.53/31.40 1.41;1.66 |
| long `triage`, 0.3 | 8.67/17.85 10.59/20.12 1.13;1.23 | 8.70/17.29 10.59/19.55 1.13;1.23 | 8.77/18.89 10.57/20.47 1.12;1.22 |
| long `triage`, 0.4 | 8.08/16.48 10.59/20.12 1.46;1.78 | 7.94/15.78 10.59/19.55 1.51;1.86 | 8.39/18.08 10.57/20.47 1.30;1.47 |
| short `incident`, 0.3 | 9.10/18.56 11.52/25.07 1.17;1.30 | 9.85/20.05 12.39/24.85 1.16;1.30 | 10.75/21.81 13.10/23.94 1.10;1.12 |
| short `incident`, 0.4 | 8.49/17.73 13.92/26.37 1.55;1.96 | 10.36/22.83 12.49/24.85 1.50;1.96 | 9.21/19.54 13.48/25.97 1.48;1.77 |
| tenth `incident`, 0.3 | 1.02/1.90 1.23/2.23 1.14;1.29 | 0.99/2.08 1.22/2.30 1.14;1.26 | 0.93/1.92 1.19/2.23 1.18;1.33 |
| tenth `incident`, 0.4 | 0.88/1.70 1.28/2.80 1.52;1.90 | 0.94/1.78 1.25/2.54 1.28;1.54 | 0.89/1.76 1.25/2.26 1.52;1.98 |

### What they show

- **`parallel` is slower than in 0.3,** by 2% to 5% on most runs of `incident` and `triage`, by a tenth in a warm storm, and once by 29%. That fits the price of [holding writes behind early reads](bugs/KB6.md), which had been measured only from cold. A gain over it would flatter guessing, so the benchmarks take the quicker release's.
- **Quiet runs guess little on real processes:** 1.05 times the calls, against 1.5 in the lab. We first blamed the gate's ticks of 100 ms, which do not shrink with the times. But the lab at a tenth of the times still makes 1.3 to 1.5. So this is **not explained**, and no real run was made at the true times.
- **One seed had misled us.** Seed 11 gives quiet `incident` 8.56 s in the lab. Two of three new seeds give 10 s, through [stray failures](bugs/stray-failures-at-a-quiet-server.md).
- **Some rows have two states.** `overflow` gains 1.3 or nothing, and nothing in three runs of six, where 0.3 always gained. Quiet `agent-drafted` took 14.5 to 22 s.
- **Cold `outage`** reached 37.4 s before the gate's last change, and 30.1 s after it. Its first write is late by as much, so writes are being held.

## A real Prometheus and Kubernetes

`rigs/bench/real-tools/main.mjs`, with seeds 140101 to 140103, on `4cd04b30` and `79c30926` alternately. [The first script](early-gets.md#results) was not kept, so these runbooks are new. Each run has four new namespaces for each variant, and every page was the serial run's.
This, the failovers and the requests ran side by side, on four cores each. The host waits were 572, 123 and 23 for 0.3, and 98, 1 and 1,640 for 0.4.

| Mean seconds in runs 1, 2, 4 to 6, 9 to 11, 12 to 14; reads | First | Second | Third |
| --- | --- | --- | --- |
| 0.3, `serial` | 8.06 6.97 7.72 6.50 6.39; 5.75 | 8.01 6.77 6.77 6.65 6.53; 5.75 | 8.62 6.59 6.41 6.53 6.93; 5.75 |
| 0.3, `parallel`, `uncached` | 5.87 4.48 4.96 4.61 4.33; 5.75 | 5.33 4.43 4.41 4.13 4.21; 5.75 | 5.33 4.34 4.19 4.43 4.60; 5.75 |
| 0.3, default | 7.82 6.97 7.75 6.49 6.39; 5.75 | 7.76 6.78 6.77 6.65 6.53; 5.75 | 7.54 6.58 6.42 6.53 6.94; 5.75 |
| 0.3, `uncached` | 5.57 3.90 3.54 3.59 2.66; 6.13 | 5.16 3.93 3.47 2.84 2.52; 5.96 | 6.09 3.76 3.22 2.82 2.67; 6.09 |
| 0.4, `serial` | 8.20 7.00 6.36 6.48 6.40; 5.75 | 8.18 6.74 6.75 6.65 6.52; 5.75 | 7.81 6.66 8.23 6.85 7.20; 5.75 |
| 0.4, `parallel`, `uncached` | 6.24 4.49 4.22 4.25 4.18; 5.75 | 5.19 4.39 4.41 4.22 4.22; 5.75 | 5.28 4.42 4.71 5.48 5.04; 5.75 |
| 0.4, default | 7.58 4.77 3.02 2.55 2.52; 6.55 | 7.62 4.42 3.39 2.64 2.39; 6.42 | 7.63 4.22 3.20 3.93 3.41; 6.47 |
| 0.4, `uncached` | 6.05 4.06 3.09 2.58 2.23; 6.27 | 5.33 3.82 3.56 2.93 2.60; 6.13 | 5.32 3.94 3.57 3.77 3.38; 6.22 |

## Failover

By [the earlier method](syncs-of-an-election.md#measured), with each release's default shards: 24 and 12. Each figure is one trial's slowest submission in seconds, after a kill (k) or a pause (p). A semicolon ends a run.

| | 0.3 | 0.4 |
| --- | --- | --- |
| Healthy | k0.65 p1.81 k1.25 p0.62 k0.58 p0.64; p0.67 k0.60 p0.72 k0.65 p0.63 k0.70 p0.76 k0.66; k0.64 p0.67 k0.67 p0.67 k0.68 p0.65 k0.66 | k0.59 p0.67 k0.60 p0.57 k0.60 p0.64 k0.59 p0.55; p0.60 k0.61 p0.62 k0.54 p0.51 k0.56 p0.62 k0.59; k0.59 p0.56 k1.22 p0.96 k0.90 p0.98 |
| Syncs of 0.3 s | k3.55 p5.06 k3.75 p3.61 k3.64; p3.61 k3.29 p3.37 k3.51 p3.57; k3.27 p3.45 k3.25 p3.27 k3.51 | k1.94 p2.00 k1.98 p1.81 k1.98 p2.04; p2.09 k1.97 p1.79 k1.89 p2.04 k1.81; k1.82 p2.28 k2.49 p2.26 k2.08 |
| Syncs of 0.6 s | k8.99 p11.46 k7.97 p7.58 k8.22; p15.03 k11.24 p14.47 k7.97 p6.60; k7.85 p13.54 k11.10 p6.52 k12.13 | k3.43 p3.03 k2.99 p3.50 k3.58; p3.60 k3.53 p2.90 k3.47 p3.44 k3.42; k3.46 p3.89 k3.94 p3.14 k3.75 |
| Spinning | k10.21 p8.59 k2.60; p3.30 k4.60 p4.66 k2.51; k4.06 p3.35 k3.08 p3.28 | k4.28 p5.08 k3.11 p1.40; p1.74 k2.74 p1.46 k2.68 p1.54; k3.31 p3.55 k3.46 |
| Spinning, reserved | k3.21 p1.20 k0.76; p1.13 k0.84 p0.90 k0.83; k0.86 p1.09 k0.86 p1.03 k0.88 | k0.94 p1.05 k0.80 p0.69; p0.83 k0.84 p0.75 k0.72 p0.67; k0.90 p0.82 k1.50 |
| Unequal disks, and the slowest shard of all | 16.14 (20.2) 9.94 (14.2); 11.54 (14.2) 11.47 (14.1); 10.03 (14.2) 10.09 (13.9) | 2.39 (8.2) 2.05 (7.9); 2.07 (8.3) 2.17 (8.2); 2.22 (8.2) 2.15 (8.2) 2.33 (8.3) |

## Requests and commands

`rigs/bench/interfaces.mjs`, in median milliseconds. 0.4's starved third run reached its time limit before the last row.

| | 0.3 | 0.4 |
| --- | --- | --- |
| Submit; 200 KB | 13.5, 13.5, 12.0; 28, 30, 25 | 13.2, 10.6, 51.0; 29, 27, 137 |
| Get; 2 MB; 2,000 steps | 5.2, 6.4, 5.5; 18, 18, 17; 16, 16, 16 | 7.1, 5.8, 7.5; 19, 15, 20; 18, 17, 19 |
| Events, the same | 4.5, 7.1, 5.4; 24, 30, 23; 19, 18, 19 | 6.6, 5.1, 8.9; 26, 23, 27; 26, 17, 25 |
| List 50; 400 | 40, 51, 37; 36, 46, 31 | 27, 25, 30; 29, 24, 30 |
| A chain of 2,000 reads | 3,615; 3,575; 3,264 | 3,881; 3,380; 5,201 |
| `forkline list` | 680, 753, 615 | 576, 479, 650 |
| `forkline get` of 2 MB | 782, 930, 784 | 674, 577 |

## CPU

`4cd04b30` and `d7cfb497` alternately, by [the benchmarks' command](../docs/benchmarks.md#cpu) with `--patience 60` and seeds 140201 to 140203. Each run checked about 186,000 workflows.

| Run | CPU a step, µs | p50 / p99, s | Requests retried | Mismatches | Host wait |
| --- | --- | --- | --- | --- | --- |
| 1, 0.3 | 818 | 9.58 / 20.50 | 285,213 | 1,103 | 83 |
| 1, 0.4 | 573 | 8.44 / 17.15 | 1,756 | 0 | 134 |
| 2, 0.3 | 740 | 8.49 / 17.02 | 76,787 | 2 | 36 |
| 2, 0.4 | 569 | 8.41 / 16.89 | 0 | 0 | 16 |
| 3, 0.3 | 729 | 8.58 / 17.42 | 35,289 | 0 | 6 |
| 3, 0.4 | 582 | 8.56 / 17.20 | 0 | 0 | 17 |

0.3 counts a workflow that outlasts the patience as a mismatch. The seven that we read were all of such workflows.
