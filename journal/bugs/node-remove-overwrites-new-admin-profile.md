# A waiting `node remove` wrote the old admin.toml over the new one

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** `keys ca rotate` ran while a removal waited. Both exited 0, and admin.toml was the old CA's again, so the first admin's new key was lost.

**Cause.** `Resizer` wrote back the profile that it had loaded at its start. `node add` did the same.

**Fix.** `changeAddresses` takes the rotation's lock, reads the file afresh, and changes only `addresses`.

**Test.** `e2e.TestARemovalThatOutlastsANewCAKeepsTheNewProfile`

**Cost.** A removal that ends during a rotation waits for it.
