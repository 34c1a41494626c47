# Suspected bugs without a test

Models noted these while reading the code or in runs under load. None is diagnosed.

- One follower with a slow disk once delayed large commits by 1.3 s, and a third of them failed.
- A damaged record of an archive's writer may block every erasure.
- Two quick failovers may delay deadlines, and large transactions may be refused just after a failover.
- A dead holder of an idle partition may delay the confirmation of a truncation.
