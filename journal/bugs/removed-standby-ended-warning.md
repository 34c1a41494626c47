# A promoted standby stopped warning about a primary that it had not deposed

Found by an independent model-run test.

**Symptom.** A standby was removed, and later promoted. When the former primary returned, the warning about it ended, and both clusters kept taking commits.

**Cause.** A primary accepts `ACTION_YIELD` from a cluster that is not its standby, and changes nothing. The sender ignored the returned state, and ended the succession.

**Fix.** The succession of a promotion ends only if the predecessor answers as deposed. Otherwise the status keeps the warning, `erase` keeps failing, and the stores log an error every 10 s.

**Still open.** The former primary is not deposed. That is a small change of `yield`, and was rejected: a removed standby that is promoted behind a firewall, as a copy for tests, would end the live cluster for good at the first contact.

**Tests.** `TestStandbyKeepsReportingAFormerPrimaryThatHasRemovedIt` and `TestKnownIssueRemovedStandbyDoesNotDeposeFormerPrimary`.

**Cost.** In that state, a promoted cluster tries its other predecessors only every 10 s too.
