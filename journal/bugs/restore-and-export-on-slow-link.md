# Restore and export never completed on a slow link

Found by an independent model-run test of the operator's tools.

**Symptom.** At 3 Mbit/s, each failed after 2 minutes with 5 MB of data.

**Cause.** The restore reconnected and resent after 1 s, in which no batch of 512 KiB arrived. The export repeated a page of 4 MiB with the same timeout.

**Fix.** The timeout for a batch of a restore doubles at each expiry, up to 32 s. That of a sequencer's batch is unchanged. The export quarters its pages after a slow failure, and doubles them after a fast success. On that link the restore took 16 s and the export 35 s, in one run each.

**Test.** `TestRestoreBatchCrossesSlowLink` and `TestExportShrinksPagesThatTimeOut`.

**Cost.** A restore that has had timeouts leaves a stalled store later.
