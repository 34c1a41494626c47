# A proxy's page passed for an S3 response

Found by an independent model-run test of the operator's tools.

**Symptom.** While a bucket's proxy answered with an HTML page and status 200, the archiver reported a false gap.

**Cause.** The S3 client takes such a page for an empty listing, an object's content or a completed write, and any 404 for an absent object.

**Fix.** `checkingTransport` fails a request whose 200 has an HTML body, or whose 404 has a body that is no S3 error. It ignores `Content-Type`, which is no evidence of the sender. A 404 without a body still means absence.

**Test.** `TestProxyResponseIsNoResult`.

**Cost.** Not measured.
