// Package shmconn is a byte stream between two processes of one Linux machine, through shared memory. A write makes a
// system call only if the reader sleeps, and a read only before it sleeps. Neither side trusts the other's indexes, and
// each copies the bytes before it uses them. See journal/shared-memory.md.
package shmconn
