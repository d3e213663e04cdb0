# Contents that a salvage passed over could read as dropped

Status: fixed, before any release

**Found by:** Reading the code after [another bug](lenders-silence-taken-for-proof.md), and then cutting each pair of a salvage's connections to a lender in turn.

**How it showed.** The best store had a version's contents and its receipt damaged. A lender with both was out of reach while the contents were copied, and lent the receipt afterwards. The salvage passed its check and reported nothing, and the version read as if a retention had dropped it.

**Cause.** Only a receipt leads past damaged contents, so with none in reach the salvage wrote no placeholder. An absent row means that the contents were dropped.

**Fix.** The salvage records the ranges in which it has scavenged contents. Each receipt there that ends up without contents gets a placeholder, unless the retention has passed its successor. A copy that does not answer such a request is named in `NOT READ`, so the admin knows that another salvage may find more.

**An option that we rejected.** Taking nothing more from a lender that was once silent is simpler, but would turn receipts that it could lend into holes.

**Test.** `scenario.TestContentsThatASalvageHasPassedOverAreDamagedAndNotDropped`.
