package admin

import (
	"context"
	"sync"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
)

// fetchUsages returns the measurements of the live processes that answer.
func (c *Controller) fetchUsages(
	ctx context.Context, view *membership.View, request *clusterpb.UsageRequest,
) map[string]*clusterpb.Usage {
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	usages := make(map[string]*clusterpb.Usage)
	var mutex sync.Mutex
	var tasks sync.WaitGroup
	for _, process := range view.Topology.Processes {
		tasks.Go(func() {
			usage, err := &clusterpb.Usage{}, error(nil)
			switch link := view.Peers[process.Name].GetLink(membership.LinkControl); {
			case process.Name == view.Local.Name:
				usage, err = c.config.MeasureUsage(request)
			case link != nil && view.IsLive(process.Name):
				err = link.Call(ctx, transport.TypeUsage, request, usage)
			default:
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				usages[process.Name] = usage
			}
		})
	}
	tasks.Wait()
	return usages
}
