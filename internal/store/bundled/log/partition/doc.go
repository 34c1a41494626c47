// Package partition is the queue and the commit log.
//
// A Replica is the state machine of one Raft group on this process. It only indexes its log, whose
// entries are records. A Set opens, reports, truncates and closes the replicas that the topology assigns.
// An Enqueuer and a CommitLog send records to the leaders, on whichever process those are.
package partition
