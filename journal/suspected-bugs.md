# Suspected bugs without a test

Models noted these while reading the code or in runs under load. None is diagnosed.

- A damaged record of an archive's writer may block every erasure.
