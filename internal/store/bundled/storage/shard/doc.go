// Package shard is the copies of shards on one process.
//
// A Store applies the feed to one storage engine, imports and drops copies to match the topology, and
// serves reads and exports of the copies that are complete. A Manager keeps one Store open. It repairs
// a corrupt engine, replaces one that is behind the log, and keeps the old files until that is durable.
package shard
