# SeaweedFS hid objects behind delete markers

Found by an independent model-run test of the operator's tools.

**Symptom.** Once the retention had deleted segments in a versioned SeaweedFS bucket, the archivers became unready and restores reported a gap. `seqkv erase` exited with 0 and left the value in 12 objects. 90a87b3 did the same.

**Cause.** For a page of 1,000 names, SeaweedFS 4.18 examines 1,002 objects, including deleted ones. If it finds no 1,001st name among them, it answers `IsTruncated=false`. Two delete markers thus end a listing after its first page, and 1,002 in a row make it empty. Plain S3 requests show this without seqkv. A restore notices the missing segments up to `head`, but an erasure had nothing to compare with.

**Fix.** An erasure adds the current names from the listing of versions, which is complete, on every server. Other listings change only if the `Server` header names SeaweedFS. They then continue after their last name until that yields nothing new, and ask the listing of versions for the first name after a run of markers. At most four short continuations are made, because a slow listing would otherwise follow a running archiver forever.

**Rejected.** A prefix without its final slash, or a larger page, only raises the number of markers that it takes. The listing of versions for every call is too slow: each page scans the directory, which took 0.5 s for 20,000 objects.

**Still open.** Behind a proxy that replaces the `Server` header, restores and archivers still report a gap. The same can happen with a run of 1,002 markers after the first 10,000 names, which the retention does not produce. An independent model-run test of the fix found that 1,002 markers of earlier holds also hide the hold of a running restore, because that listing starts after a name and so skips the versions. No fix was tried for that.

**Tests.** `TestDeleteMarkersHideNoObjects` runs SeaweedFS, and fails without either part of the fix. `TestListingEndsWhileObjectsAreAdded` fails without the limit. `TestKnownIssueDeleteMarkersHideObjectsBehindProxy` and `TestKnownIssueDeleteMarkersHideHoldOfRestore` show the open cases.

**Cost.** A listing on SeaweedFS makes at least one or two more requests. With a run of markers it reads all of them: 3.6 s for 4,500 deleted segments, and more than in proportion beyond that, so old versions and their markers should be removed. An erasure lists the versions twice more, and those of the writers' records.
