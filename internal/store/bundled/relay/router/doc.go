// Package router serves reads and backups of the whole key space. It splits a request by shard, asks the log and a copy
// of each shard at once, hedges slow parts, lays the log's recent writes over the rows and merges the results. It needs
// no local replica or storage. Router.Read lists the steps.
package router
