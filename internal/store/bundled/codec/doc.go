// Package codec encodes the messages that the bundled store writes to disk, behind a format version.
package codec
