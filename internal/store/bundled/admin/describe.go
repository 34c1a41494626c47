package admin

import (
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// Describe returns one process's view of the cluster: that of the first to answer, or if that is outdated, the
// latest that any has. If that process gets no digests, Describe asks the others for their own reports.
func (o *Operator) Describe(ctx context.Context) (*clusterpb.Description, error) {
	description, err := o.describeLatest(ctx)
	if err != nil || !description.Topology.GetUsesDigests() ||
		slices.ContainsFunc(description.Reports, func(report *clusterpb.Report) bool {
			return topology.IsHolder(description.Topology.Partitions[0].Placement, report.Name)
		}) {
		return description, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	layout := description.Topology
	reports := make([]*clusterpb.Report, len(layout.Processes))
	var calls sync.WaitGroup
	for index, process := range layout.Processes {
		if slices.ContainsFunc(description.Reports, func(report *clusterpb.Report) bool { return report.Name == process.Name }) {
			continue
		}
		calls.Go(func() {
			other, err := NewOperator(o.endpoint, []string{process.Address}).describeFirst(ctx)
			if err == nil && other.Topology.GetClusterId() == layout.ClusterId && other.Reports[0].Name == process.Name {
				reports[index] = other.Reports[0]
			}
		})
	}
	calls.Wait()
	description.Reports = append(description.Reports,
		slices.DeleteFunc(reports, func(report *clusterpb.Report) bool { return report == nil })...)
	return description, nil
}
