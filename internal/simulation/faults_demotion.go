package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/test/faultplan"
)

const (
	// demotionDelay is enough for an election and, with fastDemotionFlags, the demotion of a lost voter.
	demotionDelay = 5 * time.Second
	maxFaultSteps = 4
	// promotionLinkDelay is how much later than the promoted voter another learns of the promotion's commit.
	promotionLinkDelay = 150 * time.Millisecond
	rolePollInterval   = 5 * time.Millisecond
)

// fastDemotionFlags let the faults of a round outlast the delay of a demotion. They suit layouts that have no
// store on which to rebuild.
var fastDemotionFlags = []string{"--rebuild-delay", "3s"}

var demotionFaults = []Fault{
	{
		Name: "fail-in-steps", Target: faultplan.StoreLeader, IsExclusive: true, IsDestructive: true, MayBlock: true,
		Inject: failInSteps,
	},
	{
		Name: "moving-pause", Target: faultplan.AnyStore, IsExclusive: true, IsDestructive: true, MayBlock: true,
		Inject: movePause,
	},
	{
		Name: "restart-while-store-is-gone", Target: faultplan.AnyStore, IsExclusive: true,
		IsDestructive: true, MayBlock: true,
		Inject: restartWhileStoreIsGone,
	},
	{
		Name: "rollback-after-promotion", Target: faultplan.StoreLeader, IsExclusive: true,
		IsDestructive: true, MayBlock: true,
		Inject: func(c *Cluster, leader *Machine) func() { return rollBackAfterPromotion(c, leader, promotionLinkDelay) },
	},
	{
		Name: "rollback-after-undelayed-promotion", Target: faultplan.StoreLeader, IsExclusive: true,
		IsDestructive: true, MayBlock: true,
		Inject: func(c *Cluster, leader *Machine) func() { return rollBackAfterPromotion(c, leader, 0) },
	},
}

// losePowerAndQueueStore requires commits after a power loss from which a store outside partition 0 does
// not return. Its queue partitions cannot recover, but storage needs their last entries.
var losePowerAndQueueStore = Fault{
	Name: "lose-power-and-queue-store", Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: true,
	Inject: func(c *Cluster, _ *Machine) func() {
		outside := selectElements(c.stores, func(m *Machine) bool { return c.getRole(m) == "storage" })
		if len(outside) == 0 {
			return nil
		}
		lost := pickOne(outside...)
		c.trace.Logf("%s stays down", lost.name)
		c.cutPower(c.stores...)
		for _, store := range c.stores {
			if store != lost {
				c.start(store)
			}
		}
		c.waitForCommits()
		return nil
	},
}

// getRole returns the role of store in partition 0, as the store of some node knows it.
func (c *Cluster) getRole(store *Machine) string {
	stores := c.getStatus().Stores
	index := slices.IndexFunc(stores, func(listed *seqkvv1.ClusterStatus_Store) bool {
		return listed.Name == store.name
	})
	if index < 0 {
		return ""
	}
	return stores[index].Role
}

// isHeardAs reports whether the status has a report from store, with role. Without one, a learner is listed as a follower.
func (c *Cluster) isHeardAs(store *Machine, role string) bool {
	return slices.ContainsFunc(c.getStatus().Stores, func(listed *seqkvv1.ClusterStatus_Store) bool {
		return listed.Name == store.name && listed.Role == role && listed.Health != "unreachable"
	})
}

func (c *Cluster) hasFastDemotion() bool {
	return slices.Contains(c.layout.storeFlags, fastDemotionFlags[0])
}

func (c *Cluster) pickOtherStore(excluded ...*Machine) *Machine {
	return pickOne(selectElements(c.stores, func(m *Machine) bool { return !slices.Contains(excluded, m) })...)
}

// restartGracefully waits for the exit of store after SIGTERM. A lost voter that it would need is demoted by then.
func (c *Cluster) restartGracefully(store *Machine) {
	c.trace.Logf("%s gets SIGTERM", store.name)
	store.process.Terminate()
	c.waitUntil(store.name+" exits", func(context.Context) error {
		if store.process.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	c.start(store)
}

// failInSteps requires commits after one machine has lost links or paused, for longer than a demotion takes, and
// has then died.
func failInSteps(c *Cluster, faulty *Machine) func() {
	var heals []func()
	for range 1 + rand.N(maxFaultSteps) {
		peer := c.pickOtherStore(faulty)
		step := pickOne("link", "link", "inbound link", "outbound link", "pause")
		c.trace.Logf("next step is %s, peer is %s", step, peer.name)
		if step == "pause" {
			c.pauseFor(faulty, rand.N(demotionDelay))
			continue
		}
		heals = append(heals, c.holdLinks(func(link network.Link) bool {
			return link.GetPeer(faulty.name) == peer.name &&
				(step == "link" || (step == "inbound link") == (link.To == faulty.name))
		}))
		time.Sleep(pickOne(demotionDelay, rand.N(demotionDelay)))
	}
	c.cutPower(faulty)
	c.waitForCommits()
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// pauseFor returns after the pause.
func (c *Cluster) pauseFor(store *Machine, duration time.Duration) {
	resume := pauseMachine(c, store)
	time.Sleep(duration)
	resume()
}

// movePause requires commits while a second store is paused, which begins just before the first resumes. The
// first pause is shorter than --rebuild-delay.
func movePause(c *Cluster, first *Machine) func() {
	second, resumeFirst := c.pickOtherStore(first), pauseMachine(c, first)
	if c.hasFastDemotion() {
		sleepUpTo(2 * time.Second)
	} else {
		time.Sleep(demotionDelay)
	}
	c.trace.Logf("the pause moves to %s", second.name)
	resumeSecond := pauseMachine(c, second)
	sleepUpTo(mediumGap)
	resumeFirst()
	c.waitForCommits()
	return resumeSecond
}

// crashWhileStoreIsGone is restartWhileStoreIsGone without a short --rebuild-delay or an earlier SIGTERM.
var crashWhileStoreIsGone = Fault{
	Name: "crash-while-store-is-gone", Target: faultplan.AnyStore, IsExclusive: true, IsDestructive: true, MayBlock: true,
	Inject: func(c *Cluster, gone *Machine) func() {
		restarted := c.pickOtherStore(gone)
		c.cutPower(gone)
		time.Sleep(demotionDelay)
		c.cutPower(restarted)
		c.start(restarted)
		c.waitForCommits()
		return nil
	},
}

// restartWhileStoreIsGone requires that a second store comes back by itself, also from an old disk.
func restartWhileStoreIsGone(c *Cluster, gone *Machine) func() {
	restarted := c.pickOtherStore(gone)
	image := restarted.disk.SaveImage()
	c.cutPower(gone)
	if c.hasFastDemotion() && rand.N(2) == 0 {
		time.Sleep(demotionDelay)
	} else {
		c.restartGracefully(restarted)
		sleepUpTo(pickOne(shortGap, longGap))
	}
	c.trace.Logf("%s restarts", restarted.name)
	c.cutPower(restarted)
	if rand.N(2) == 0 {
		restarted.disk.RestoreImage(image)
	}
	c.start(restarted)
	c.waitForCommits()
	return nil
}

// rollBackAfterPromotion lets leader commit with only a voter that it has just promoted, and then forget
// that. The other stores have the promotion in their logs. A follower commits what it and the leader have synced, so
// they do not know that it is committed if syncDelay puts the leader's sync after the delayed entry.
func rollBackAfterPromotion(c *Cluster, leader *Machine, syncDelay time.Duration) func() {
	promoted := pickOne(selectElements(c.stores, func(m *Machine) bool {
		return m != leader && c.getRole(m) != "storage"
	})...)
	c.trace.Logf("%s is demoted and promoted", promoted.name)
	isFromOthers := func(m *Machine) func(network.Link) bool {
		return func(link network.Link) bool {
			peer := link.GetPeer(m.name)
			return isLinkToStore(link, m.name) && peer != leader.name && peer != promoted.name
		}
	}
	isPairLink := func(link network.Link) bool { return link.GetPeer(leader.name) == promoted.name }
	healPromoted, healPair := c.holdLinks(isFromOthers(promoted)), c.holdLinks(isPairLink)
	if !c.hasFastDemotion() {
		c.restartGracefully(leader)
	}
	time.Sleep(demotionDelay)
	image := leader.disk.SaveImage()
	removeDelay := c.network.AddRule(network.Rule{Delay: promotionLinkDelay, Matches: func(link network.Link) bool {
		return link.From == leader.name && isFromOthers(leader)(link)
	}})
	leader.disk.SyncDelay = syncDelay
	healPair()
	deadline := time.Now().Add(longGap)
	for _, role := range []string{"learner", "follower"} {
		for time.Now().Before(deadline) && !c.isHeardAs(promoted, role) {
			time.Sleep(rolePollInterval)
		}
	}
	healLeader := c.holdLinks(isFromOthers(leader))
	c.network.Reset(isFromOthers(leader))
	removeDelay()
	leader.disk.SyncDelay = 0
	sleepUpTo(mediumGap)
	healPair = c.holdLinks(isPairLink)
	leader.process.Kill()
	leader.disk.RestoreImage(image)
	healLeader()
	c.start(leader)
	time.Sleep(longGap)
	return func() {
		healPair()
		healPromoted()
	}
}
