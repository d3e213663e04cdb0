# `renew` turned a certificate of 90 days into one of ten years

Status: fixed

**Found by:** A trial of the manual's steps.

**Cause.** `--valid-for` had the default of `enroll`.

**Fix.** Without that flag, each certificate keeps its own term, which its two dates record.

**Test.** `e2e.TestARenewedCertificateLastsAsLongAsItDid`.

**Cost.** A script that relied on the default must give `--valid-for`.
