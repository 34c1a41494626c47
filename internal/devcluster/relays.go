package devcluster

import (
	"context"
	"net/http"
	"strings"
)

// RoleRelay is the role of the processes of Relays.
const RoleRelay Role = "relay"

// Relays is a set of local "seqkv relay" processes. Their stores may be on other machines.
type Relays struct {
	Processes []*Process
	// ports has no processes of its own.
	ports *Cluster
}

// NewRelays reserves ports for count relays, numbered from firstNumber, and does not start them. It uses the Binary,
// Directory, TLSDirectory, Environment and GetHost of options. The caller must call Close.
func NewRelays(options Options, storeAddresses []string, firstNumber, count int) (*Relays, error) {
	relays := &Relays{ports: &Cluster{
		options: options, layout: &layout{Ports: map[string]int{}}, ports: map[string]*Port{},
		adminScheme: "http://", adminClient: http.DefaultClient,
	}}
	for index := range count {
		relay, err := relays.ports.createProcess(RoleRelay, firstNumber-1+index)
		if err != nil {
			relays.Close()
			return nil, err
		}
		relay.Command = append(relay.Command, "--stores", strings.Join(storeAddresses, ","))
		relays.Processes = append(relays.Processes, relay)
	}
	return relays, nil
}

// Start starts every relay and waits until all are ready.
func (r *Relays) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return startAll(ctx, r.Processes, "/readyz")
}

// Close kills every relay and releases the ports.
func (r *Relays) Close() {
	for _, relay := range r.Processes {
		relay.Kill()
	}
	r.ports.releasePorts()
}
