// Package feed reads the committed history in order, from local replicas or from peers.
//
// A Reader is a cursor over batches. A Joiner has one cursor per queue partition, and turns each batch
// into its changes within a set of extents. A consumer whose position was truncated gets
// txn.ErrTruncated, and never skips a batch. Consumers pull, so none can delay a commit.
//
// Storage without a replica of the commit log has a StorageReader. A splitter on one follower encodes the changes of
// each shard once, and under load the forwarder of one copy passes them on to the others.
package feed
