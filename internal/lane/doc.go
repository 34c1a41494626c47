// Package lane keeps large messages from delaying small ones. A small message is sent at once. A
// large one first passes the Gate of the process that will hold it, and then moves in fragments that
// a Window paces, so that a small message waits for a few milliseconds of them at most.
// See journal/lanes.md.
package lane

const (
	// MaxUnpacedBytes is the largest entry that never waits for a Window. Entries between it and
	// MaxSmallBytes are bulk: each is harmless, but a flood of them would fill a link.
	MaxUnpacedBytes = 4 << 10
	// MaxSmallBytes is the largest message that is sent at once. A link of 300 Mbit/s carries it in 1 ms.
	MaxSmallBytes = 32 << 10
	// MaxMediumBytes separates the two classes of large messages, which a Gate admits separately.
	MaxMediumBytes = 512 << 10
)
