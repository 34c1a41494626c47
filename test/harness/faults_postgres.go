//go:build unix

package harness

import (
	"context"
	"errors"
	"syscall"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/test/faultplan"
)

// NewPostgresFaults returns the faults of the servers of database. A round has at most one.
func NewPostgresFaults(database *pgcluster.Cluster) []Fault {
	newFault := func(name string, mayBlock bool, inject func(context.Context, *Injector) (func() error, error)) Fault {
		return Fault{Name: name, Target: faultplan.WholeCluster, IsExclusive: true, MayBlock: mayBlock,
			Inject: func(ctx context.Context, i *Injector, _ *devcluster.Process) (func() error, error) {
				return inject(ctx, i)
			}}
	}
	killServers := func(ctx context.Context, servers ...*pgcluster.Server) (func() error, error) {
		for _, server := range servers {
			server.Kill()
		}
		return func() (err error) {
			for _, server := range servers {
				err = errors.Join(err, server.Start(ctx))
			}
			return err
		}, nil
	}
	promoteStandby := func(ctx context.Context) (func() error, error) {
		deposed := database.GetPrimary()
		return func() error { return deposed.Rebuild(ctx) }, database.Promote(ctx)
	}
	return []Fault{
		newFault("postgres-kill-primary", true, func(ctx context.Context, _ *Injector) (func() error, error) {
			return killServers(ctx, database.GetPrimary())
		}),
		newFault("postgres-kill-standby", false, func(ctx context.Context, i *Injector) (func() error, error) {
			return killServers(ctx, pickElement(i.Random, database.GetStandbys()))
		}),
		newFault("postgres-kill-standbys", true, func(ctx context.Context, _ *Injector) (func() error, error) {
			return killServers(ctx, database.GetStandbys()...)
		}),
		newFault("postgres-pause-primary", true, func(context.Context, *Injector) (func() error, error) {
			primary := database.GetPrimary()
			return func() error { return primary.Signal(syscall.SIGCONT) }, primary.Signal(syscall.SIGSTOP)
		}),
		newFault("postgres-promote-after-kill", false, func(ctx context.Context, _ *Injector) (func() error, error) {
			database.GetPrimary().Kill()
			return promoteStandby(ctx)
		}),
		newFault("postgres-promote-beside-primary", false,
			func(ctx context.Context, _ *Injector) (func() error, error) {
				return promoteStandby(ctx)
			}),
		// The primary restarts with commits that no standby has, and is then lost.
		newFault("postgres-lose-unreplicated", false, func(ctx context.Context, i *Injector) (func() error, error) {
			primary := database.GetPrimary()
			restartStandbys, _ := killServers(ctx, database.GetStandbys()...)
			i.sleepUpTo(maxShortHold)
			primary.Kill()
			err := primary.Start(ctx)
			i.sleepUpTo(maxLongHold)
			primary.Kill()
			if err := errors.Join(err, restartStandbys()); err != nil {
				return nil, err
			}
			return promoteStandby(ctx)
		}),
	}
}
