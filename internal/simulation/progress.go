package simulation

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

const (
	// recoveryTimeout limits each wait for the cluster.
	recoveryTimeout = 30 * time.Second
	pollInterval    = 20 * time.Millisecond

	latencySampleCount = 9
	// After the faults, the latency must return to at most latencyFactor times its first value, plus
	// latencySlack. The factor covers a different placement of the roles.
	latencyFactor = 2
	latencySlack  = 2 * time.Millisecond
)

var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// waitUntil polls condition until it returns nil, and fails the run after recoveryTimeout.
func (c *Cluster) waitUntil(expectation string, condition func(context.Context) error) {
	c.waitWithin(recoveryTimeout, expectation, condition)
}

func (c *Cluster) waitWithin(timeout time.Duration, expectation string, condition func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var lastError error
	for {
		err := condition(ctx)
		if err == nil {
			return
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		if !wakeup.Sleep(ctx, pollInterval) {
			c.failf("progress: expected that %s within %s: %v", expectation, timeout, lastError)
		}
	}
}

func checkReady(ctx context.Context, store *Machine) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+store.getAdminAddress()+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not ready: %s", store.name, body)
	}
	return nil
}

func probeCommit(ctx context.Context, client *workload.Client) error {
	if probe := client.Probe(ctx); probe.Outcome == nil || probe.Outcome.Status != history.Committed {
		return fmt.Errorf("last %s had outcome %v and error %q", probe.Method, probe.Outcome, probe.ErrorText)
	}
	return nil
}

// waitForCommits waits until each node but those in excluded has made a read and a commit based on it.
func (c *Cluster) waitForCommits(excluded ...*Machine) {
	for index, client := range c.clients {
		if !slices.Contains(excluded, c.nodes[index]) {
			c.waitUntil(client.Name+" commits", func(ctx context.Context) error { return probeCommit(ctx, client) })
		}
	}
}

// waitForRecovery starts the stopped machines, and waits until all stores are ready and all nodes commit.
func (c *Cluster) waitForRecovery() {
	c.waitUntil("all stores are ready", func(ctx context.Context) error {
		for _, m := range c.listMachines() {
			c.start(m)
		}
		for _, store := range c.stores {
			if err := checkReady(ctx, store); err != nil {
				return err
			}
		}
		for _, m := range c.listMachines() {
			if m.process.IsTerminated() {
				return fmt.Errorf("%s has not exited after SIGTERM", m.name)
			}
		}
		return nil
	})
	c.waitForCommits()
}

func (c *Cluster) getStatus() (status *seqkv.ClusterStatus) {
	c.waitUntil("a node reports the status", func(ctx context.Context) error {
		return pickOne(c.nodes...).execute(func(db *seqkv.DB) (err error) {
			status, err = db.GetStatus(ctx)
			return err
		})
	})
	return status
}

// measureLatency returns the median duration of a read and a commit on the slowest node.
func (c *Cluster) measureLatency() (latency time.Duration) {
	for _, client := range c.clients {
		samples := make([]time.Duration, latencySampleCount)
		for index := range samples {
			start := time.Now()
			c.waitUntil(client.Name+" commits", func(ctx context.Context) error { return probeCommit(ctx, client) })
			samples[index] = time.Since(start)
		}
		slices.Sort(samples)
		latency = max(latency, samples[latencySampleCount/2])
	}
	c.trace.Logf("latency is %s", latency)
	return latency
}

// checkLatency requires the cluster to return to about formerLatency by itself.
func (c *Cluster) checkLatency(formerLatency time.Duration) {
	c.waitUntil("the former latency returns", func(context.Context) error {
		if latency := c.measureLatency(); latency > latencyFactor*formerLatency+latencySlack {
			return fmt.Errorf("latency is %s, and was %s before the faults", latency, formerLatency)
		}
		return nil
	})
}
