# A forced recovery ignored `--copied-directories`

**Found by** an independent model-run test of the [fix for moved directories](moved-directory-started-new-history.md).

**Symptom.** If the moved store was still starting, a new history began, with `current` or without the flag. After a failed attempt with `current`, an attempt with `old` used versions again: version 2 followed 51.

**Cause.** The command sent `current` in a request of its own, to the copies that answered at that moment, and they kept it until they restarted. `old` sent nothing. The replica that evaluated the loss knew neither.

**Fix.** The decision is a field of the recovery request and expires with it. Probe replies say which logs are copies, and a forced probe carries the decision to peers that the command did not reach. Without a decision, a replica does not recover while a copy decides the result. Without the flag, the command also forces nothing unless every store in `--stores` answers.

**Test.** `TestForcedRecoveryFromCopyUsesDecisionOfLastRequest`. The original cases continue at version 52, also with a store of `90a87b3`, and start a new history, respectively.

**Cost.** Two fields of probes and their replies replace one request type.
