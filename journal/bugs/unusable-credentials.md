# Unusable certificates and partial token lines

outage-27 was found by an independent model-run test of deployment and operations. The order of writes in `seqkv certs` was a part of suspect-27.

**Symptom.** Stores reloaded an expired or foreign certificate, and no node could connect. `seqkv token` on a full disk left half a line, with which no node started. A failed `seqkv certs` could leave a new key beside the old certificate.

**Cause.** The reload checked only that key and certificate match. The append was not undone. The key was replaced before the certificate was written.

**Fix.** A certificate that `ca.crt` rejects does not replace one that it accepts. It is tried again every second, so the order in which files are copied does not matter. `seqkv certs` says when it creates an authority, and writes both files before it renames either. `seqkv token` truncates a partial line.

**Tests.** `TestUnusableCertificateDoesNotReplaceAUsableOne`, `TestFailedRenewalKeepsThePair` and `TestFailedTokenCommandLeavesTheFileUnchanged`. All failed before.

**Cost.** None.
