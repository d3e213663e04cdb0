# The figures of 0.4

This has every run behind [the performance page](../docs/performance.md)'s figures of the final code. Each section ran on one VM with 32 AMD EPYC cores, which ran nothing else. No run was repeated or left out.

## A fleet, in turns with 0.3 and the peers

`benchmarks/run.sh --touch 0 --runs 1 --same-load --disk-rate 350 --systems NAME@RATE`, at 65101050. 0.3 is a6a137e1. A run lasts 15 s. There were three turns, each with the others first.
The host held back 6, 14 and 1,154 core-seconds from the others' turns, so **their third turn was starved**, and 23, 6 and 1 from those of 0.4. No run had a wrong answer, an unknown outcome or an error.

| System | Offered a second | p50, ms | p99, ms | Server CPU for a commit, µs |
|---|--:|---|---|---|
| 0.4 | 20,000 | 4.98; 4.75; 4.25 | 9.90; 8.89; 10.13 | 309; 306; 305 |
| | 110,000 | 17.4; 16.9; 16.3 | 32.1; 29.4; 27.8 | 76.0; 72.9; 70.8 |
| | 120,000 | 18.4; 17.5; 17.3 | 35.9; 32.4; 30.8 | 71.8; 69.3; 67.8 |
| | 130,000 | 24.5; 20.9; 19.0 | 217; 56.5; 44.3 | 72.4; 72.7; 65.1 |
| 0.3 | 80,000 | 17.0; 17.4; 17.2 | 40.5; 32.4; 33.4 | 97.7; 97.7; 97.3 |
| | 90,000 | 20.3; 18.1; 3,281 | 41.3; 32.7; 3,871 | 99.0; 90.4; 139 |
| Valkey | 90,000 | 17.7; 19.0; 28.7 | 31.1; 32.8; 622 | 88.2; 89.2; 90.4 |
| | 100,000 | 23.0; 26.7; 281 | 48.3; 59.4; 484 | 85.1; 86.6; 88.7 |
| Valkey behind gateways | 110,000 | 14.4; 14.5; 3,025 | 35.5; 34.3; 3,451 | 80.4; 79.2; 104 |
| | 120,000 | 18.9; 19.0; 1,191 | 50.9; 55.3; 2,020 | 77.1; 78.2; 83.3 |
| PostgreSQL behind gateways | 50,000 | 5.7; 5.4; 20.6 | 9.0; 8.7; 54.9 | 139; 136; 152 |
| | 70,000 | 6.7; 7.9; 6.4 | 12.2; 16.7; 12.3 | 119; 125; 114 |

The rates were too low to find the peak of PostgreSQL or of 0.3. The 217 ms was not traced.
These were the first runs with all three [shorter waits](shorter-waits.md). On another host, the code before them had p99 48 to 53 ms at 130,000/s, at 71 to 74 µs, and p50 4.6 to 5.2 ms at 20,000/s. The two did not run in turns, so neither a gain nor a loss is shown.
