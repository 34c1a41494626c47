package erase

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// lock excludes other erasures of archives and backups. It is one connection to each store process that was reachable, so it
// ends with its process. An erasure succeeds only if it has reached all store processes.
type lock []*wire.Caller

// acquireLock also proves that the caller may erase. Without isNeeded it does only that, and returns no lock.
// The caller releases the result, also after an error.
func acquireLock(
	ctx context.Context, stores *client.Client, members []*pb.Member, isNeeded bool, config Config,
) (l lock, err error) {
	ctx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()
	// One order for all callers excludes a deadlock.
	members = slices.SortedFunc(slices.Values(members), func(a, b *pb.Member) int { return strings.Compare(a.Name, b.Name) })
	for _, member := range members {
		var link *wire.Caller
		for isFirst := true; ; isFirst = false {
			link, err = callStore(ctx, stores, member.Address, link, store.TypeLockErasure, nil, nil)
			if !errors.Is(err, txn.ErrOverloaded) || !isNeeded {
				break
			} else if isFirst {
				fmt.Fprintln(config.Progress, "waiting for another erasure")
			}
			if !wakeup.Sleep(ctx, timing.PersistentRetryDelay) {
				return append(l, link), err
			}
		}
		switch {
		case err == nil && isNeeded:
			l = append(l, link)
		case err == nil || errors.Is(err, txn.ErrOverloaded):
			link.Close()
			return nil, nil
		case errors.Is(err, txn.ErrPermissionDenied):
			return l, err
		}
	}
	if len(l) > 0 {
		return l, ctx.Err()
	}
	return l, err
}

// deriveContext returns a child of parent that ends when the lock is lost.
func (l lock) deriveContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for _, link := range l {
			select {
			case <-link.Context().Done():
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

// checkHeld returns nil if some store process has excluded other erasures throughout.
func (l lock) checkHeld() error {
	if !slices.ContainsFunc(l, func(link *wire.Caller) bool { return link.Context().Err() == nil }) {
		return errors.New("the connections to all stores were lost, so another erasure may have written the archive too")
	}
	return nil
}

func (l lock) release() {
	for _, link := range l {
		link.Close()
	}
}

// callStore sends request on link, or on a new connection to address if link is nil. It returns the connection, or nil
// if that has failed.
func callStore(
	ctx context.Context, stores *client.Client, address string, link *wire.Caller,
	frameType wire.Type, request wire.Message, response wire.Unmarshaler,
) (_ *wire.Caller, err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	if link == nil {
		if link, err = stores.DialStore(ctx, address); err != nil {
			return nil, err
		}
	}
	if err = link.Call(ctx, frameType, request, response); err != nil && !errors.Is(err, txn.ErrOverloaded) {
		link.Close()
		return nil, err
	}
	return link, err
}
