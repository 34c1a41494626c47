# `erase --backup *.backup` took files for prefixes

**Found by** a model's reading of the command, in an independent test of the operator's tools.

**Symptom.** The shell expands the pattern to one value of the flag and further arguments. The command erased those as key prefixes and exited with 0, while the other backups kept the values.

**Fix.** It refuses a prefix that is the path of a backup or of an archive's directory, before it deletes anything.

**Test.** `TestEraseRefusesBadInputBeforeItDeletes` fails without the fix.

**Cost.** A prefix that equals the relative path of a backup must be erased from another working directory.
