// Package bundled is the bundled store.Backend. It creates, connects and stops the packages below it,
// which own all state. Each imports only those listed before it: waitlist, codec, transport, topology,
// datadir, wal, consensus, membership, partition, barrier, feed, recent, shard, router, admin.
// The directories log, storage and relay have the packages of the three roles.
//
// The queue is a set of Raft groups, the partitions. Partition 0 also has the commit log, the lease
// and the topology, which assigns partitions and shards to processes. The default layout is one
// partition and one shard on three processes.
//
// A Raft state machine (partition.Replica) only indexes its log. Storage (shard.Store) is a consumer:
// from its own durable sequence it joins committed batches with the queue entries that they refer to,
// which it reads from local replicas or streams from other processes.
//
// These invariants hold whatever version of the topology a process has:
//
//   - A copy is read only at snapshots for which it has applied every write to its extent. The
//     topology routes requests, but only the copies of the process that answers validate them.
//   - A log is truncated only below what a majority of each shard's copies has made durable.
//   - A former member deletes its copy only after all members have reported a durable one.
//
// Processes exchange reports several times a second. Each derives from them, without coordination,
// its routing table, its admission decision, its clock and the truncation point of its logs.
package bundled
