package simulation

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/cli"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/internal/simulation/process"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/history"
)

const (
	// lostKey is written outside the history, while the standby is cut off.
	lostKey = "~lost"
	// outrunTimeout covers the checkpoints after which the primary truncates its log.
	outrunTimeout = 3 * time.Minute
)

// checkPromotion follows the workload, all of which the standby has. The primary commits further writes, and is then cut off
// from everything. The promotion runs during faults, and must keep exactly the versions that it reports.
func (c *Cluster) checkPromotion(faults []Fault) {
	region := c.standbyRegion
	last := c.waitForState(1-region, "the primary answers", func(*pb.State) bool { return true })
	c.waitForState(region, "the standby has caught up", func(state *pb.State) bool { return state.Version >= last.Version && !state.Restoring })
	healRegions := c.holdLinks(c.isBetweenRegions)
	c.network.Reset(c.isBetweenRegions)
	lostVersion := c.commitLostValue()
	isOutrun := rand.N(2) == 0 || c.layout.promotesDuringCopy
	if isOutrun {
		c.outrunStandby(1 - region)
	}
	var healPrimary func()
	loseRegion := Fault{Name: "promotion", Target: faultplan.WholeCluster, MayBlock: true, Inject: func(*Cluster, *Machine) func() {
		if healRegions(); isOutrun {
			c.waitForState(region, "the standby copies again", func(state *pb.State) bool { return state.Restoring })
			if c.layout.promotesDuringCopy {
				c.waitForState(region, "the new copy has all rows", func(state *pb.State) bool {
					return !state.Restoring || state.Replication.GetCopy().GetHasAllRows()
				})
			} else {
				sleepUpTo(pickOne(2*mediumGap, longGap))
			}
		}
		healPrimary = c.isolateRegion(1 - region)
		c.startPromotion(region)
		return nil
	}}
	// The history could not tell the lost calls of a burst from those that fail.
	faults = slices.DeleteFunc(faults, func(fault Fault) bool { return fault.Name == "load-burst" })
	c.runRound(append([]Fault{loseRegion}, faults...))
	promotion := c.waitForState(region, "the standby is promoted", func(state *pb.State) bool { return state.Replication.Promotion != nil }).
		Replication.Promotion
	c.trace.Logf("promotion: %v", promotion)
	c.result.FaultCounts[fmt.Sprint("return-to-fallback-", promotion.ReturnSequence != 0)]++
	c.checkLostKey(promotion.LastVersion >= lostVersion)
	c.versionJump = history.VersionJump{From: promotion.LastVersion, To: promotion.BaseVersion}
	healPrimary()
	c.waitForState(1-region, "the former primary is deposed", func(state *pb.State) bool {
		return state.Replication.Role == pb.Replication_ROLE_DEPOSED
	})
	c.deletePrefix(lostKey)
	c.waitForRecovery()
	c.completeHistory()
	c.checkHistory()
}

// startPromotion repeats the command in the background until it succeeds, and may kill it once.
func (c *Cluster) startPromotion(region int) {
	arguments := c.newStandbyCommand(region, "promote", "--accept-lost-commits")
	startCommand := func() *process.Process {
		return process.Start("operator", func(ctx context.Context) error {
			for isRunning := true; isRunning && c.runCommand(ctx, cli.Environment{}, arguments...) != nil; {
				isRunning = wakeup.Sleep(ctx, pollInterval)
			}
			return nil
		}, func(error) {})
	}
	// The command waits about 3.7 s for the primary, so the next faults hit the change of storage.
	first := startCommand()
	time.Sleep(3*time.Second + rand.N(time.Second))
	if rand.N(3) == 0 {
		first.Kill()
		startCommand()
	}
}

// isolateRegion leaves the stores of region only each other, and the probes of readiness.
func (c *Cluster) isolateRegion(region int) (heal func()) {
	var inside, outside []string
	for _, m := range c.listMachines() {
		if slices.Contains(c.stores, m) && c.getRegion(m) == region {
			inside = append(inside, m.name)
		} else {
			outside = append(outside, m.name)
		}
	}
	outside = append(outside, "operator")
	isCut := func(link network.Link) bool {
		return slices.ContainsFunc(inside, func(name string) bool { return slices.Contains(outside, link.GetPeer(name)) })
	}
	defer c.network.Reset(isCut)
	return c.holdLinks(isCut)
}

func (c *Cluster) callRegion(ctx context.Context, region int, call func(*standby.Connection) error) error {
	connection, err := standby.Connect(ctx, &wire.Endpoint{Name: "operator"}, "", c.listRegionAddresses(region))
	if err != nil {
		return err
	}
	defer connection.Client.Close()
	return call(connection)
}

func (c *Cluster) waitForState(region int, expectation string, isExpected func(*pb.State) bool) (state *pb.State) {
	c.waitUntil(expectation, func(ctx context.Context) error {
		return c.callRegion(ctx, region, func(connection *standby.Connection) (err error) {
			if state, err = connection.FetchState(ctx); err == nil && !isExpected(state) {
				err = fmt.Errorf("state is %v", state)
			}
			return err
		})
	})
	return state
}

func (c *Cluster) commitLostValue() (version uint64) {
	put := seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte(lostKey), Value: make([]byte, 30<<10)}
	_, _ = cryptorand.Read(put.Value)
	c.waitUntil("the primary commits", func(ctx context.Context) error {
		return c.nodes[0].execute(func(db *seqkv.DB) error {
			outcome, err := commitMutation(ctx, db, &seqkv.Transaction{}, put)
			if err == nil {
				version = outcome.Version
			}
			return err
		})
	})
	return version
}

// outrunStandby writes until the primary in region has truncated the next batch of its standby.
func (c *Cluster) outrunStandby(region int) {
	sequence := c.waitForState(region, "the primary answers", func(*pb.State) bool { return true }).Sequence
	c.waitWithin(outrunTimeout, "the primary truncates its log", func(ctx context.Context) error {
		for range 8 {
			c.commitLostValue()
		}
		time.Sleep(time.Second)
		return c.callRegion(ctx, region, func(connection *standby.Connection) error {
			err := connection.Client.FollowStripes(ctx, sequence, func(*pb.ChangeBatch) error { return errors.New("it is retained") })
			if errors.Is(err, txn.ErrHistoryTruncated) {
				return nil
			}
			return err
		})
	})
}

func (c *Cluster) checkLostKey(isExpected bool) {
	c.waitUntil("a node reads "+lostKey, func(ctx context.Context) error {
		var response *seqkv.ReadResponse
		err := c.nodes[0].execute(func(db *seqkv.DB) (err error) {
			response, err = db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte(lostKey)}})
			return err
		})
		if err == nil && response.Entries[0].Exists != isExpected {
			c.failf("promotion: the key %q exists: %t, expected %t", lostKey, !isExpected, isExpected)
		}
		return err
	})
}
