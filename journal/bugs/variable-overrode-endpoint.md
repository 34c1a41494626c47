# `erase --endpoint STAGING` erased the cluster in `SEQKV_STORES`

**Found by** an independent model-run test that followed the documents.

**Symptom.** After the documented `export SEQKV_STORES=...`, the command erased production, exited with 0 and named no cluster. Every command that finds stores had this order, as had `status` with `SEQKV_ASK_STORES`, `history` with `SEQKV_FROM`, and reads with `SEQKV_ACCEPT_LAG`. The same export made `seqkv import FILE` fail with `--stores requires --bulk`.

**Cause.** A variable set its flag as an argument does, and each command then preferred one flag to the other, whichever the operator had typed.

**Fix.** One table says which variables an argument overrides, and those are never applied. If `--stores` and `--endpoint` have the same rank and lead to different clusters, the command exits with 2. The commands that change a cluster for good print its ID first. `erase` and `cluster recover` ignore `SEQKV_RELAY`.

**What was rejected.** Letting an argument override every flag that it excludes: `restore --part` would then have overridden `SEQKV_VERIFY_ONLY`, and written to a cluster. Those combinations stay errors.

**Tests.** `TestArgumentOverridesTheVariablesOfAnotherClusterInEveryCommand`, `TestVariableAppliesUnlessAnArgumentOverridesIt`, `TestCommandActsOnTheClusterThatItWasGiven`.

**Cost.** With both settings, a command asks the node for its status first, which takes up to a call's timeout if that is silent. It then uses the stores unchecked.
