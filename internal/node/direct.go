package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
)

// directLinks is the verdict path of protocol version 3, on which each node connects to the sequencer.
type directLinks struct {
	hub      *verdict.Hub
	receiver *verdict.Receiver
	close    context.CancelFunc
	// mutex orders the views that receiver gets.
	mutex sync.Mutex
}

// openDirectLinks returns the address at which the node serves direct links, if it is a candidate.
func (n *Node) openDirectLinks(config Config) (address string, err error) {
	ctx, cancel := context.WithCancel(n.ctx)
	endpoint := n.store.GetEndpoint()
	n.direct.Store(&directLinks{
		hub: verdict.NewHub(endpoint, n.candidacy.GetHotKeys), close: cancel,
		receiver: verdict.NewReceiver(ctx, endpoint, n.origin, verdictHandler{n}),
	})
	defer n.updateDirectLinks()
	if config.Priority == 0 {
		return "", nil
	}
	listenAddress := cmp.Or(config.ListenAddress, "127.0.0.1:0")
	if config.AdvertiseAddress == "" {
		if listenAddress, err = selectVerdictAddress(listenAddress, config.StoreAddresses[0]); err != nil {
			return "", err
		}
	}
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return "", fmt.Errorf("listen for verdict links: %w", err)
	}
	n.tasks.Go(func() { endpoint.Serve(ctx, listener) })
	return cmp.Or(config.AdvertiseAddress, listener.Addr().String()), nil
}

// updateDirectLinks follows the latest view, and closes the links once the stores relay verdicts.
func (n *Node) updateDirectLinks() {
	direct := n.direct.Load()
	if direct == nil {
		return
	}
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	view := n.store.GetView()
	if !store.IsRelayed(view) {
		direct.receiver.ObserveState(view.State)
		return
	}
	n.direct.Store(nil)
	direct.close()
	verdictHandler{n}.HandleGap()
}

// selectVerdictAddress returns a listen address that other nodes can dial. It replaces a wildcard
// host in listenAddress with the local IP address on the route to storeAddress.
func selectVerdictAddress(listenAddress, storeAddress string) (string, error) {
	host, port, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return "", txn.ErrInvalidArgument.Withf("verdict listen address is %q, expected host:port", listenAddress)
	}
	if host != "" && !net.ParseIP(host).IsUnspecified() {
		if security.CheckLoopback(listenAddress) == nil && security.CheckLoopback(storeAddress) != nil {
			slog.Warn("verdict listener is on loopback but the store is not; "+
				"nodes on other machines will get slower verdicts while this node is the sequencer",
				"verdict_address", listenAddress, "store_address", storeAddress)
		}
		return listenAddress, nil
	}
	// Connecting a UDP socket selects the route and sends nothing.
	route, err := net.Dial("udp", storeAddress)
	if err != nil {
		return "", txn.ErrUnavailable.Withf("cannot find the local address that reaches store %s: %w",
			storeAddress, err)
	}
	defer route.Close()
	return net.JoinHostPort(route.LocalAddr().(*net.UDPAddr).IP.String(), port), nil
}
