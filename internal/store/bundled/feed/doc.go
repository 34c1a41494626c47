// Package feed reads the committed history in order, from local replicas or from peers.
//
// A Reader is a cursor over batches. A Joiner has one cursor per queue partition, and turns each batch
// into its changes within a set of extents. A consumer whose position was truncated gets
// txn.ErrTruncated, and never skips a batch. Consumers pull, so none can delay a commit.
package feed
