# A damaged table hid the intact records before it

Status: fixed

**Found by:** Independent testing of the core.

**How it showed.** One bit flipped in another receipt on each replica. On two of them it lay in the first block of a later table. Every record had two intact copies, but no store could be copied or rebuilt.

**Cause.** Pebble starts a scan by reading the first block of a table in each level, however late that table begins. So such a store could send none of its earlier records.

**Fix.** A scan of records that meets damage goes on in shorter ranges, which leave that table out. It fails only at the damaged row itself (`store/snapshot.go`).

**Test.** `store.TestADamagedTableHidesNoEarlierRecords`

**Cost.** None without damage.
