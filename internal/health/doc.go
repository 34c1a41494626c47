// Package health decides whether a machine is slow, and what follows from that. Its types are state machines
// without I/O or a clock, and are not safe for concurrent use.
//
// The one signal is the delay of a process, from a Meter: its shortest recent round trip plus a charge for packet
// loss. Load adds queueing to some round trips, and a fault adds to all of them, so the shortest one excludes most
// queueing. Delays are only compared with each other, so no machine is slow if all are.
//
// A Handover moves a role, the leadership of a log or the sequencer's lease, and follows the delay alone. A Penalty
// moves nodes and reads, which is cheap, so it also follows the time that reads wait. See journal/health.md.
package health
