// Package barrier is the freshness barrier: it finds a batch at or after every batch that was
// acknowledged before a read began. Its correctness depends on no clock.
//
// Quorum, which implements Barrier, uses the first of these that is possible:
//
//  1. The read index of the local replica of partition 0, if that is current.
//  2. One round trip to the leader and enough followers for a quorum (probeQuorum).
//  3. The read index of another process's replica.
package barrier
