// Package topologytest builds topologies and reports for tests.
package topologytest
