package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv/internal/simulation/network"
	"github.com/seqkv/seqkv/test/faultplan"
)

var diskFaults = []Fault{
	{Name: "power-loss", Inject: func(c *Cluster, target *Machine) func() {
		c.cutPower(target)
		return nil
	}},
	{Name: "power-loss-all", Target: faultplan.WholeCluster, MayBlock: true,
		Inject: func(c *Cluster, _ *Machine) func() {
			c.cutPower(c.stores...)
			return nil
		}},
	{Name: "stalled-sync", Target: faultplan.AnyStore, Inject: func(c *Cluster, target *Machine) func() {
		target.disk.SyncDelay = pickOne(20*time.Millisecond, 300*time.Millisecond, time.Hour)
		c.trace.Logf("sync delay is %s", target.disk.SyncDelay)
		return func() { target.disk.SyncDelay = 0 }
	}},
	// As in the Linux page cache, the writes that were not synced are lost.
	{Name: "failing-sync", Target: faultplan.AnyStore, Inject: func(c *Cluster, target *Machine) func() {
		target.disk.FailsSyncs = true
		return func() {
			c.cutPower(target)
			target.disk.FailsSyncs = false
		}
	}},
	{Name: "full-disk", Target: faultplan.AnyStore, MayBlock: true, Inject: func(_ *Cluster, target *Machine) func() {
		target.disk.IsFull = true
		return func() { target.disk.IsFull = false }
	}},
	{Name: "disk-loss", Target: faultplan.AnyStore, IsDestructive: true,
		Inject: func(c *Cluster, target *Machine) func() {
			target.process.Kill()
			target.disk.Erase()
			c.restartSometimes(target)
			return nil
		}},
	{Name: "disk-rollback", Target: faultplan.AnyStore, IsDestructive: true,
		Inject: func(c *Cluster, target *Machine) func() {
			if target.image == nil || rand.N(2) == 0 {
				target.image = target.disk.SaveImage()
				sleepUpTo(mediumGap)
			}
			target.process.Kill()
			target.disk.RestoreImage(target.image)
			c.restartSometimes(target)
			return nil
		}},
	{Name: "file-damage", Target: faultplan.DamagedStore, IsDestructive: true,
		Inject: func(c *Cluster, target *Machine) func() {
			target.process.Kill()
			description, err := target.disk.DamageFile()
			if err != nil {
				c.failf("simulator: cannot damage a file of %s: %v", target.name, err)
			}
			c.trace.Logf("%s", description)
			c.restartSometimes(target)
			return nil
		}},
	{
		Name: "rollback-with-stale-peer", Target: faultplan.StoreLeader, IsDestructive: true, MayBlock: true,
		Inject: rollBackWithStalePeer,
	},
}

// restartSometimes otherwise leaves the start to the end of the round.
func (c *Cluster) restartSometimes(m *Machine) {
	if rand.N(3) > 0 {
		c.start(m)
	}
}

// rollBackWithStalePeer lets leader commit with only some followers, makes one of those forget the
// commits, and then hides the others. The rest may be a quorum, and none of them has the commits.
func rollBackWithStalePeer(c *Cluster, leader *Machine) func() {
	followers := selectElements(c.stores, func(m *Machine) bool { return m != leader })
	rand.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	forgetful, stale, current := followers[0], followers[1:1+len(followers)/2], followers[1+len(followers)/2:]
	isolate := func(machines ...*Machine) (heal func()) {
		return c.holdLinks(func(link network.Link) bool {
			return len(selectElements(machines, func(m *Machine) bool { return link.GetPeer(m.name) != "" })) > 0
		})
	}
	c.trace.Logf("%s is rolled back", forgetful.name)
	image, healStale := forgetful.disk.SaveImage(), isolate(stale...)
	sleepUpTo(mediumGap)
	forgetful.process.Kill()
	forgetful.disk.RestoreImage(image)
	heal := isolate(append(current, leader)...)
	healStale()
	c.start(forgetful)
	sleepUpTo(longGap)
	return heal
}
