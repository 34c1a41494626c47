# A pause of the controller started the rebuild of a running store

**Found by** a failure of `TestRebuildAvoidsAFullDisk` on an overloaded machine.

**Symptom.** The copies of running stores were assigned to others. In the test, they reached the spare before its disk filled up, and a complete copy stays on a full disk.

**Cause.** The controller compared `--rebuild-delay` with the time since it last saw a store live, which included its own pauses. After a long one, a store whose report arrived later than that of a spare counted as lost.

**Fix.** The store must also be in `View.Lost`, which counts at most 500 ms of each pause. Demotion counts ticks, and was not affected.

**Test.** `TestPauseOfTheControllerStartsNoRebuild` fails without the fix. Five store processes with `--rebuild-delay 3s` were stopped for 4 s, and one was continued 1 s after the others. That changed the topology in 3 of 6 rounds before the fix, and in none after it. A killed store was still rebuilt. With four pauses of 3.5 s of the test process, `TestRebuildAvoidsAFullDisk` failed 2 of 24 runs before the fix, and none of 24 after it.

**Cost.** A rebuild starts later by the time for which the controller's process was paused.
