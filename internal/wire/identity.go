package wire

import (
	"errors"
	"log/slog"
	"maps"
	"strings"

	"github.com/seqkv/seqkv/internal/txn"
)

// clusterMismatchText is in the refusal of every release, which has no reason of its own.
const clusterMismatchText = "belongs to cluster"

// IsClusterMismatch reports whether err is the result of a handshake with a process of another cluster.
func IsClusterMismatch(err error) bool {
	return errors.Is(err, txn.ErrIncompatible) && strings.Contains(err.Error(), clusterMismatchText)
}

// SetStoreNames gives the name of the store process at each advertised address, or "" if only the address is
// known. A connection to one of them that leads to another process, as under a stale DNS record, is refused
// or closed, so that its owner dials again. names must not be modified afterwards.
func (e *Endpoint) SetStoreNames(names map[string]string) {
	if previous := e.storeNames.Swap(&names); previous != nil && maps.Equal(*previous, names) {
		return
	}
	for _, conn := range e.conns.listConns("") {
		_ = e.verifyPeer(conn)
	}
}

// verifyPeer closes conn and returns an error if its peer is not the expected process.
func (e *Endpoint) verifyPeer(conn *Conn) error {
	err := e.checkPeer(conn)
	if err != nil {
		refusalLog.Do(func() { slog.Warn("closed connection to the wrong process", "error", err) })
		conn.Close()
	}
	return err
}

func (e *Endpoint) checkPeer(conn *Conn) error {
	// This process may have learned its cluster ID after the handshake.
	if id := e.GetClusterID(); id != "" && conn.Peer.ClusterId != "" && conn.Peer.ClusterId != id {
		return newClusterMismatchError(e.newHello(""), conn.Peer)
	}
	if names := e.storeNames.Load(); names != nil && conn.dialedAddress != "" {
		if name, isAdvertised := (*names)[conn.dialedAddress]; isAdvertised {
			return conn.CheckStore(name)
		}
	}
	return nil
}

// CheckStore returns nil if c, which was dialed at an advertised address, leads to the store process that
// advertises it or that has name. A peer of an earlier release sends no address, and passes if name is empty.
func (c *Conn) CheckStore(name string) error {
	if c.Peer.Address == c.dialedAddress || c.Peer.Name == name || (c.Peer.Address == "" && name == "") {
		return nil
	}
	return txn.ErrUnavailable.Withf("address %s leads to store %q, which advertises %q",
		c.dialedAddress, c.Peer.Name, c.Peer.Address)
}
