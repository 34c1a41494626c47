# An expiry exceeded the size of a watch message

promise-1, the expiry case. Found by an independent model-run test of the protocols.

**Symptom.** When 8,000 keys of 700 bytes had one deadline, a watch message exceeded the documented 5 MiB.

**Cause.** The version that deletes expired keys had a limit of count, and none of bytes.

**Fix.** A key counts once more toward that limit for each 256 bytes. While expiry is behind, the keys of the transactions must be deleted, so their bytes are reserved first and the others get the rest of 4 MiB. A batch could have 6 MiB of keys, so it now ends before an entry that would take it above 4 MiB. The largest message of the case is now 1.9 MB.

**Tests.** `TestExpiredKeysOfOneBatchHaveAByteLimit`, `TestKeysOfOneBatchDoNotExceedOneTransaction`.

**Cost.** Keys of 256 bytes or more expire in up to five times as many batches. Not measured. Versions that an earlier release wrote keep their size.
