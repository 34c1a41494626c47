package activity

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The default and the maximum of Request.Limit.
const (
	DefaultLimit = 10
	MaxLimit     = 100
)

// Request selects the rows of a report.
type Request struct {
	// Prefix, if not empty, selects the keys that start with it.
	Prefix []byte
	// Limit is the number of keys, and of prefixes, per measure. Zero means DefaultLimit.
	Limit int
}

// Validate returns txn.ErrInvalidArgument if r exceeds a limit.
func (r Request) Validate() error {
	if r.Limit < 0 || r.Limit > MaxLimit {
		return txn.ErrInvalidArgument.Withf("limit is %d, expected 0 to %d", r.Limit, MaxLimit)
	}
	if len(r.Prefix) > maxSampleKeyBytes {
		return txn.ErrInvalidArgument.Withf("prefix has %d bytes, limit is %d", len(r.Prefix), maxSampleKeyBytes)
	}
	return nil
}

// Fetcher asks the store processes for their reports, for one caller at a time.
type Fetcher struct {
	endpoint *wire.Endpoint
	slot     chan struct{}
}

// NewFetcher returns a Fetcher that dials from endpoint.
func NewFetcher(endpoint *wire.Endpoint) *Fetcher {
	return &Fetcher{endpoint: endpoint, slot: make(chan struct{}, 1)}
}

// FetchTop adds up the reports of the stores of view, with a warning for each that sends none. It fails if all do.
func (f *Fetcher) FetchTop(ctx context.Context, view *pb.View, request Request) (*seqkvv1.Top, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	select {
	case f.slot <- struct{}{}:
		defer func() { <-f.slot }()
	case <-ctx.Done():
		return nil, txn.AsError(ctx.Err())
	}
	addresses := store.ListAddresses(view)
	reports, errs := make([]*seqkvv1.Top, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { reports[index], errs[index] = f.fetchReport(ctx, address, request.Prefix) })
	}
	calls.Wait()
	if len(errs) > 0 && !slices.Contains(errs, nil) {
		return nil, txn.AsError(errs[0])
	}
	top := MergeReports(reports, cmp.Or(request.Limit, DefaultLimit))
	for index, err := range errs {
		if err != nil {
			top.Warnings = append(top.Warnings, fmt.Sprintf("the requests to store %s are omitted: %v", addresses[index], err))
		}
	}
	return top, nil
}

func (f *Fetcher) fetchReport(ctx context.Context, address string, prefix []byte) (*seqkvv1.Top, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	conn, err := f.endpoint.Dial(ctx, address, store.Service)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	report := &seqkvv1.Top{}
	if err := wire.NewCaller(conn, nil).Call(ctx, store.TypeTop, &seqkvv1.GetTopRequest{Prefix: prefix}, report); err != nil {
		return nil, err
	}
	return report, nil
}

// MergeReports skips nil reports. Of each stage it keeps the slowest process.
func MergeReports(reports []*seqkvv1.Top, limit int) *seqkvv1.Top {
	keys, prefixes := rateTable{}, rateTable{}
	var warnings []string
	var stages []*seqkvv1.Top_Stage
	for _, report := range reports {
		keys.addRows(report.GetKeys())
		prefixes.addRows(report.GetPrefixes())
		stages, warnings = append(stages, report.GetStages()...), append(warnings, report.GetWarnings()...)
	}
	top := &seqkvv1.Top{Keys: keys.selectBusiest(limit), Prefixes: prefixes.selectBusiest(limit), Warnings: warnings}
	slices.SortStableFunc(stages, func(a, b *seqkvv1.Top_Stage) int { return cmp.Compare(b.P99Seconds, a.P99Seconds) })
	for _, stage := range stages {
		if !slices.ContainsFunc(top.Stages, func(slower *seqkvv1.Top_Stage) bool { return slower.Name == stage.Name }) {
			top.Stages = append(top.Stages, stage)
		}
	}
	return top
}
