// Package waitlist has a growing counter with callbacks that wait for a value.
package waitlist
