# An idle partition never counted a dead holder as lost

**Found by** a model's reading of the [confirmation of truncations](truncation-needs-every-holder.md).

**Symptom.** With five replicas, one store was killed and demoted, and then another was killed. The leader of an idle queue partition still listed only the first as unusable 18 s later, with `--rebuild-delay 3s` on real processes. By reading, a truncation of that partition stays unconfirmed until its next entry.

**Cause.** A member was unusable only if it was demoted, full or behind. Four voters allow no demotion, and an idle log leaves nobody behind.

**Fix.** A member that has been silent for 2 s is unusable too. The same run then lists both stores.

**Test.** `TestSilentVoterOfIdleGroupIsUnusable`.

**Cost.** None: a partition with commits already listed such a member within 2 s.
