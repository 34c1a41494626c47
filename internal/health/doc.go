// Package health decides whether a machine is slow, and what follows from that. Its types are state machines
// without I/O or a clock, and are not safe for concurrent use.
//
// The first signal is the delay of a process, from a Meter: its shortest recent round trip plus a charge for packet
// loss. Load adds queueing to some round trips, and a fault adds to all of them, so the shortest one excludes most
// queueing. The second is its CPU share, from a CPUShareMeter, for a process that is suspended part of the time. Both
// are only compared between processes, so no machine is slow if all are.
//
// A Handover moves a role, the leadership of a log or the sequencer's lease, and follows these two alone. A Penalty
// moves nodes and reads, which is cheap, so it also follows the time that reads wait. See journal/health.md.
package health
