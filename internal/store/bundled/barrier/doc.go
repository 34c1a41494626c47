// Package barrier is the freshness barrier: it finds a batch at or after every batch that was acknowledged before a
// read began. Its correctness depends on no clock.
//
// Quorum shares one Round among the reads of a pacing interval. A probe asks the leader of partition 0 for its committed
// batch and the other replicas for their terms, all at once, and ends with the first majority that includes the leader.
// The leader also answers the round's queries for recent writes. A process that does not reach the leader has another
// replica make the probe.
package barrier
