# An append to a returned key overwrote the next field

`data-27`. Found by an independent model-run test of the client libraries.

After `Dial`, `append(page.Covered.Start, ...)` changed `Covered.End`. The fields share the buffer of the response, and
ranges were not clipped. Neither were `Conflict.Key` and `Failure.Key`. All are now.

Test: `TestDecodedKeysHaveNoSpareCapacity`. Cost: none.
