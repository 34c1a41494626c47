// Package shard is the copies of shards on one process.
//
// A Store applies the feed to one storage engine, imports and drops copies to match the topology, and
// serves reads and exports of the copies that are complete. A Manager keeps one Store open. It sets aside
// an engine that is corrupt or behind the log until its replacement is durable.
package shard
