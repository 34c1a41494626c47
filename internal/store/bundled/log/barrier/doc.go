// Package barrier is the freshness barrier: it finds a batch at or after every batch that was acknowledged before a
// read began. Its correctness depends on no clock.
//
// Quorum shares one Round among the reads of a pacing interval. A probe asks the replicas of partition 0 at once. Each
// answers with a committed batch and the round's recent writes through it, and the probe ends with the first majority
// that consensus.SelectReadVote accepts. After a failure or a timeout, further probes rely on the leader, and a process
// that does not reach the leader has another replica make one.
package barrier
