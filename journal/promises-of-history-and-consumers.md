# Promises of history and consumers

An independent model-run test took these promises from the documents at 49fc8913, and tested them on unchanged processes. Pages are under `docs/`.

The **fault runs** were three runs of 60 to 120 s, two with two queue partitions and one on PostgreSQL. Five members in Go, Python, C++ and C# shared one consumer, while members, nodes and stores were killed or paused. A model checked 125,539 changes and 543 queries of the history and of past rows. The load was about 200 transactions per second.

| ID | Promise | Page | Test and result |
|---|---|---|---|
| HW1 | A watch that is behind the log continues from the archive without a gap, and returns to the log. It ends with `UNAVAILABLE` if the archive is unreadable for a minute. | history.md | Held: three watches from the archive equaled the live one. The unreadable archive was not tested. |
| HW2 | A watch whose next change is in neither, or precedes a restore, a bulk import or a forced recovery, ends with `HISTORY_TRUNCATED` and has skipped nothing. | history.md | Held for a watch behind both log and archive. The other causes were tested only with consumers (NC12). |
| HP1 | On request, each put, delete and expiry has its key's previous value, version and deadline. Exceptions: range deletes, unrecorded changes, and batches above 16 MiB. | history.md | Held in the fault runs, and for 20,000 expiries. The 16 MiB limit was not tested. |
| HP2 | Recording starts with the first request, and continues for 10 to 20 minutes after the last, or 30 to 60 days for a consumer without members. | history.md | **Broken:** recording ends 30 s after a consumer is deleted ([fixed](bugs/recording-ended-after-delete.md)). The other periods were not tested. |
| HP3 | Beyond 64 recorded ranges a request fails, unless it is a watch within one of them. | history.md | **Broken:** the request times out, and Python's watch retries without end ([fixed](bugs/recording-limit-timed-out.md)). 64 consumers of one prefix, or 16 KiB of ranges, also reach the limit. |
| HL1 | A label has up to 128 bytes of UTF-8. Watches, consumers and the history show it, in every interface. | history.md | Held in the fault runs, for a script and a 4 MiB transaction, and for invalid labels. |
| HL2 | A resend may differ in its label, and the first counts. Nodes drop labels before cluster version 6. An erasure removes one with its transaction's last key. | history.md | In 909 concurrent resends with three labels, watches, consumers and the history agreed. The rest was not tested. |
| HH1 | `History` selects a key, prefix or range within inclusive bounds of versions and times. Its pages are complete from `start_version` through `end_version`, except for the reported missing versions. | history.md | **Broken:** with 1 s per PUT to the bucket, 33 of 261 newest-first queries skipped commits between two pages ([fixed](bugs/history-page-skipped-commits.md)). The lowest `since` selected nothing ([fixed](bugs/history-since-overflow.md)). Otherwise held, also for 400,000 versions of one key. |
| HH2 | An entry is its transaction's event, with previous values and the other keys and ranges. `previous` is absent only before the oldest base or a gap, or above 4 MiB. | history.md | Held against a model in the fault runs. The exceptions were not tested. |
| HH3 | A range delete follows a delete of each removed key, up to 1,000 keys and 3 MiB, and lacks `previous` if those are incomplete. | history.md | Held against the model for small ranges. Incomplete ranges were not tested. |
| HH4 | A page has up to `limit` transactions and about 3 MiB, and returns within 5 s. The archive is 1 to 3 s behind. | history.md, api.md | **Broken:** a transaction with 16 range deletes gave a page of 6.5 MB ([fixed](bugs/consumer-and-history-response-sizes.md)). `Dial` fails one call after 5 s if its first node is paused, without trying the next ([fixed](bugs/archive-call-timeouts.md)). |
| HH5 | A token must allow the range, and sees only the other keys that it may read. | history.md | Held for one scoped token. |
| HH6 | The command prints oldest first. If versions are missing or damaged, it prints the others, names the missing ones and fails. | history.md | Not tested, beyond one entry. |
| HH7 | A missing or damaged index gives the same answer. Retention and erasure apply to it. Lost commits stay in the history, and a switch changes nothing. | history.md | After one erasure, the history lacked the value. The rest was not tested. |
| HS1 | `ScanAsOf` returns the rows after the last commit up to a time or version, with versions and deadlines. A key is present until its expiry commits. | history.md | Held against the model, and in six scans of 77,000 to 156,000 rows across bases. |
| HS2 | A state before the oldest base or after a gap gets `HISTORY_TRUNCATED`. A recent one is awaited for 3.5 s, and a later one gets `SNAPSHOT_UNKNOWN`. | history.md | **Broken** in Python, C++ and C# with two endpoints, which return `UNAVAILABLE` ([fixed](bugs/archive-call-timeouts.md)). Held with one. `HISTORY_TRUNCATED` was not tested. |
| NC1 | The writes of a consumer's function take effect exactly once for each change. | consumers.md | Held in the fault runs. **Broken** in Python if the function pops from its list of events and then conflicts ([fixed](bugs/python-consumer-reused-events.md)). |
| NC2 | Each key's changes arrive in version order, after its earlier ones are committed or in the same call. | consumers.md | Held: the consumer's copy equaled its source after each fault run. |
| NC3 | Members divide the keys, rebalance within a second, and take over after a silent `lease`. With a lease 2 s longer than the function, no two run it for one key at once. | consumers.md | Takeovers held. **Broken:** a C# member that is canceled during a rebalance joins again for a lease ([fixed](bugs/abandoned-consume-call-rejoined.md)). Overlapping calls were not measured. |
| NC4 | A transaction with a range delete goes whole to one member, while the others wait. | consumers.md | Held with 5 and with 64 members. |
| NC5 | A consumer starts now or after `after_version`. Creating it again keeps its position, and needs the same prefix and `previous_values`. | consumers.md | **Broken:** a paused node ran an abandoned delete after the next create in 12 of 16 rounds, and the position was lost ([fixed](bugs/delayed-consumer-delete.md)). |
| NC6 | The loop retries through outages, and ends at an error of the function. | consumers.md | Held in the fault runs. **Broken** in Go, which ends with `STANDBY` in an outage if its endpoints include a standby's node ([fixed](bugs/consumer-ended-at-standby.md)). |
| NC7 | A consumer behind the log continues from the archive and delays no other. It skips nothing, and ends with `HISTORY_TRUNCATED` at a gap. | consumers.md | Held for a backlog of 400,000 versions, and at a gap. Delays of others were not measured. |
| NC8 | All changes through the listed version are committed. The lag is zero while all members wait, and metrics export it. | consumers.md | Versions, idle lag and metrics held. **Broken:** a new consumer after a version that was 20 s old showed a lag of 8 ms ([fixed](bugs/new-consumer-lag.md)). |
| NC9 | `Consume` works on any node, returns no events after about a second, and repeats events until their checkpoint commits. | consumers.md | Held in the fault runs. |
| NC10 | A call returns up to `max_changes` and 2 MiB, and a larger transaction in up to 64 parts. Limits: 1,024 consumers, 64 members, a prefix of 512 bytes, a lease of 3 s to 1 hour. | consumers.md | **Broken:** small labeled transactions gave responses of 8.2 MB, which stopped a stock gRPC client ([fixed](bugs/consumer-and-history-response-sizes.md)). 10,000 changes in parts and 64 members held. |
| NC11 | A `read-write` token can create, run and delete a consumer whose prefix it may read, and a `read-only` token can list it. No consumer gets position keys. | consumers.md | Held for two scoped tokens and a consumer of all keys. |
| NC12 | A consumer continues after a switch or an erasure. It ends after a promotion, a forced recovery, a restore or a bulk import, with writes that match its position. | consumers.md | **Broken:** a slow member got an erased value after `erase` returned ([limited to 5 s](bugs/consumer-got-erased-values.md)). After a restore, the listed position of two members preceded 15 applied changes ([open](bugs/restored-consumer-repeats-changes.md)). A bulk import held. The rest was not tested. |
| KO1 | With `keys_only`, `Read` and `Scan` return entries without values. Such a read has no size limit, and a page ends after 4 MiB of stored rows. | api.md | Held for a JSON read of 10,000 values of 256 KiB. |
| KO2 | With `KEYS-ONLY`, a RESP read or scan returns empty values, and takes no mutations and no idempotency key. | resp.md | Held for reads and scans, also of a long snapshot. A mutation was refused. |
