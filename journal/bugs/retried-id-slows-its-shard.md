# Many attempts of one ID slowed the whole shard, and its restart

Status: fixed

## Who found it

Independent testing of how nodes serve requests.

## How it showed

After 60,000 refused attempts of one ID, another client's calls took 1.2 s, and a restart took 8 to 17 s.

## Cause

Each refusal adds an entry to the index of IDs, and every later request for the ID gathers and sorts them all, while the entry is applied.

## Fix

An ID may have 4,096 attempts. The leader answers a higher one only if the ID has its answer already, and otherwise with `INVALID`. That is decided at admission, so replicas of all releases apply entries alike. The Go library closes the ID at that number.

With that limit alone, the flood still held the other client at 165 ms (90th percentile). So a commit also counts against its connection's byte budget by its attempt, and the figure is now 23 ms.

## Test

`TestAttemptsOfOneIDAreLimited` in `internal/testing/scenario/admission_test.go`.

## Cost

`WithAttempts` above 4,096 has no further effect. Nothing else was measured.
