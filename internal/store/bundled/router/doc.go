// Package router serves reads and backups of the whole key space. It passes the freshness barrier,
// splits a request by shard, chooses a copy for each part, hedges slow parts and merges the results.
package router
