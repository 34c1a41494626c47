// Package datadir is the data directory of a store process: its lock, its identity file, its free
// space and the paths of the logs and of storage.
package datadir
