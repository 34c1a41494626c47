package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// searchLogInterval is the time between two warnings that no cluster has been identified.
const searchLogInterval = 10 * time.Second

var errNoCluster = errors.New("no store of a cluster has answered")

// handshakeResult has either the cluster ID of the process at address, or an error.
type handshakeResult struct {
	address, clusterID string
	err                error
}

// IdentifyCluster sets the endpoint's cluster ID to that of the configured addresses, some of which may have passed
// to another cluster. A cluster needs more than half of them, or half if no other one answers. An address that
// does not answer counts for the cluster that lists it as a member. Empty stores do not count against the only
// cluster that answers, if most of its members answer.
//
// It makes one attempt and does not need Start. It does nothing if the ID is set, there is only one address,
// or all addresses lead to empty stores or do not answer.
func (c *Client) IdentifyCluster(ctx context.Context) error {
	if err := c.identifyCluster(ctx, timing.LinkTimeout); !errors.Is(err, errNoCluster) {
		return err
	}
	return nil
}

// awaitClusterID repeats identifyCluster until ctx ends or a store refuses the handshake.
func (c *Client) awaitClusterID(ctx context.Context) error {
	var lastErr error
	logTime := time.Now()
	for delay := timing.MinRetryDelay; ; delay = timing.DoubleRetryDelay(delay) {
		err := c.identifyCluster(ctx, timing.AttemptTimeout+4*delay)
		if err == nil || errors.Is(err, txn.ErrIncompatible) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if ctx.Err() == nil && time.Since(logTime) >= searchLogInterval {
			logTime = time.Now()
			slog.Warn("waiting for a store", "stores", c.config.Addresses, "error", err)
		}
		if !wakeup.Sleep(ctx, delay) {
			return newSearchError(c.config.Addresses, errors.Join(lastErr, ctx.Err()))
		}
	}
}

func (c *Client) identifyCluster(ctx context.Context, dialTimeout time.Duration) error {
	addresses := slices.Compact(slices.Sorted(slices.Values(c.config.Addresses)))
	// A relay must not decide the cluster.
	if (len(addresses) < 2 && c.config.RelayAddress == "") || c.config.Endpoint.GetClusterID() != "" {
		return nil
	}
	clusterID, err := c.selectCluster(ctx, addresses, dialTimeout)
	if err == nil {
		c.setClusterID(clusterID)
	}
	return err
}

func (c *Client) setClusterID(clusterID string) {
	c.config.Endpoint.SetClusterID(clusterID)
	c.isIdentified.Store(true)
}

func (c *Client) selectCluster(ctx context.Context, addresses []string, dialTimeout time.Duration) (string, error) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	results := make(chan handshakeResult, len(addresses))
	for _, address := range addresses {
		dialers.Go(func() { results <- c.fetchClusterID(dialContext, address) })
	}
	var answers, failures []handshakeResult
	answerCounts, emptyCount := map[string]int{}, 0
	for range addresses {
		result := <-results
		if errors.Is(result.err, store.ErrNotJoined) {
			emptyCount++
		}
		if result.err != nil {
			failures = append(failures, result)
			continue
		}
		answers = append(answers, result)
		if answerCounts[result.clusterID]++; 2*answerCounts[result.clusterID] > len(addresses) {
			return result.clusterID, nil
		}
	}
	// Two clusters can list the same address, as an old one and its restored successor do.
	var candidates []string
	for _, answer := range answers {
		if slices.Contains(candidates, answer.clusterID) {
			continue
		}
		status, answerCount := c.fetchStatus(ctx, answer), answerCounts[answer.clusterID]
		members, count := status.GetMembers(), answerCount+countMembers(status, failures)
		// Empty stores with only a minority of the members may be a new cluster that reuses an address.
		isGrowing := len(members) > 0 && 2*answerCount > max(len(members), len(addresses)-emptyCount)
		if 2*count > len(addresses) || ((2*count == len(addresses) || isGrowing) && len(answerCounts) == 1) {
			candidates = append(candidates, answer.clusterID)
		}
	}
	if len(candidates) != 1 || ctx.Err() != nil {
		return "", newSelectionError(answers, failures)
	}
	return candidates[0], nil
}

func (c *Client) fetchClusterID(ctx context.Context, address string) handshakeResult {
	conn, err := c.dialMember(ctx, address)
	if err != nil {
		return handshakeResult{address: address, err: err}
	}
	conn.Close()
	return handshakeResult{address: address, clusterID: conn.Peer.ClusterId}
}

// fetchStatus returns the status of the store that gave answer, or nil if the request fails.
func (c *Client) fetchStatus(ctx context.Context, answer handshakeResult) *pb.StoreStatus {
	status, err := c.getStatusAt(ctx, answer.address)
	if err != nil || status.ClusterId != answer.clusterID {
		return nil
	}
	return status
}

// countMembers returns how many addresses of failures belong to the members or stopped gateways in status.
func countMembers(status *pb.StoreStatus, failures []handshakeResult) (count int) {
	for _, failure := range failures {
		isGateway := slices.Contains(status.GetGatewayAddresses(), failure.address) &&
			!errors.Is(failure.err, store.ErrNotJoined)
		if isGateway ||
			slices.ContainsFunc(status.GetMembers(), func(member *pb.Member) bool { return member.Address == failure.address }) {
			count++
		}
	}
	return count
}

func newSelectionError(answers, failures []handshakeResult) error {
	var causes []error
	for _, answer := range answers {
		causes = append(causes, fmt.Errorf("%s is in cluster %q", answer.address, answer.clusterID))
	}
	for _, failure := range failures {
		if errors.Is(failure.err, txn.ErrIncompatible) {
			return failure.err
		}
		causes = append(causes, failure.err)
	}
	if len(answers) == 0 {
		return txn.ErrUnavailable.Withf("%w: %w", errNoCluster, errors.Join(causes...))
	}
	return txn.ErrUnavailable.Withf("no cluster has a majority of the %d store addresses; list only current stores: %w",
		len(causes), errors.Join(causes...))
}
