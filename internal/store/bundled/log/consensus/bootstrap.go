package consensus

import (
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// bootstrapRequest is an operator's request to create a group.
type bootstrapRequest struct {
	// addresses are sorted. Only the first one creates the group, so concurrent requests to
	// different replicas cannot create two.
	addresses  []string
	data       []byte
	expiryTick int64
}

// requestBootstrap has no effect on a replica that knows of a group.
func (r *replica) requestBootstrap(addresses []string, data []byte) {
	state := r.recovery
	if state == nil || r.getGroupID() != 0 || !slices.Contains(addresses, r.address) {
		return
	}
	addresses = slices.Sorted(slices.Values(addresses))
	isRepeated := r.now < state.bootstrap.expiryTick && slices.Equal(addresses, state.bootstrap.addresses)
	state.bootstrap = bootstrapRequest{addresses: addresses, data: data, expiryTick: r.now + requestTicks}
	if addresses[0] != r.address {
		r.send(addresses[0], &logpb.Message{
			Kind: logpb.Kind_KIND_BOOTSTRAP, Addresses: addresses,
			Snapshot: &logpb.Snapshot{Membership: &logpb.Membership{}, Data: data},
		})
	}
	if !isRepeated {
		// Replies from before the request do not prove that the peers are still empty.
		r.startStage(stageDiscover, 0)
	}
}

// getBootstrapBlockers returns the requested addresses that have not reported an empty directory
// and a name of their own.
func (r *replica) getBootstrapBlockers() (blockers []string) {
	names := []string{r.name}
	for _, address := range r.recovery.bootstrap.addresses {
		reply := r.recovery.replies[address]
		if address != r.address && (reply == nil || reply.GroupId != 0 || slices.Contains(names, reply.Name)) {
			blockers = append(blockers, address)
		}
		names = append(names, reply.GetName())
	}
	return blockers
}

// evaluateBootstrap creates the group once all its replicas have reported an empty directory. They
// then obtain the first snapshot by ordinary recovery.
func (r *replica) evaluateBootstrap() {
	state := r.recovery
	request := state.bootstrap
	if r.now >= request.expiryTick || r.getGroupID() != 0 || request.addresses[0] != r.address ||
		len(r.getBootstrapBlockers()) > 0 {
		return
	}
	membership := &logpb.Membership{Index: BootstrapIndex}
	for _, address := range request.addresses {
		membership.LastId++
		member := &logpb.Member{Id: membership.LastId, Name: r.name, Address: address}
		if address != r.address {
			member.Name = state.replies[address].Name
		}
		membership.Members = append(membership.Members, member)
	}
	r.raiseTerm(1)
	r.installSnapshot(&logpb.Snapshot{
		GroupId: r.random.Uint64() | 1, Index: BootstrapIndex, Term: 1, Membership: membership, Data: request.data,
	})
	r.startRecovery()
}
