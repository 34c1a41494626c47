package client

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
)

// The relay of a host serves only the primary link. Streams, the lease, batches and the status go to store processes.

var (
	relayUsers = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "seqkv_node_uses_relay", Help: "Nodes of this process that use the relay of their host, and not a store's.",
	})
	relayFailureLog = rate.Sometimes{Interval: timing.Cooldown}
)

// prefersRelay is false while the node is the holder or the standby, which can continue the expiry clock only with
// the time of a store process. It is also false in a cluster that has no relays on hosts.
func (c *Client) prefersRelay() bool {
	view := c.GetView()
	return c.config.RelayAddress != "" && c.logCount.Load() == 0 &&
		(view.State == nil || store.CheckHostRelays(view) == nil)
}

// listRelays returns the addresses for the primary link, starting with the preferred one.
func (c *Client) listRelays() []string {
	switch {
	case c.config.RelayAddress == "":
		return c.listAddresses()
	case c.prefersRelay():
		return append([]string{c.config.RelayAddress}, c.listAddresses()...)
	default:
		return append(c.listAddresses(), c.config.RelayAddress)
	}
}

// getPrimaryStore returns the address of the primary link if that leads to a store process, or else the preferred one.
func (c *Client) getPrimaryStore() string {
	if primary := c.primary.Load(); !primary.isHostRelay {
		return primary.address
	}
	return c.listAddresses()[0]
}

func (c *Client) logRelayFailure(err error) {
	if c.ctx.Err() == nil {
		relayFailureLog.Do(func() {
			slog.Warn("using a store, because the relay cannot serve", "relay", c.config.RelayAddress, "error", err)
		})
	}
}

func countRelayUser(primary *link, change float64) {
	if primary.isHostRelay {
		relayUsers.Add(change)
	}
}
