package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxListedStores limits the table of stores, unless --all is set.
const maxListedStores = 12

type storeStatus = seqkvv1.ClusterStatus_Store

// selectStores returns the stores of the table. Above maxListedStores they are the replicas of the log, the store with
// the least free space, and then those that are not ready.
func selectStores(stores []*storeStatus) (selected []*storeStatus) {
	if len(stores) <= maxListedStores {
		return stores
	}
	fullest := findFullestStore(stores)
	for _, isListed := range []func(*storeStatus) bool{
		func(store *storeStatus) bool { return store.Role != "storage" },
		func(store *storeStatus) bool { return store == fullest },
		func(store *storeStatus) bool { return store.Health != "ready" },
	} {
		for _, store := range stores {
			if len(selected) < maxListedStores && isListed(store) && !slices.Contains(selected, store) {
				selected = append(selected, store)
			}
		}
	}
	return selected
}

// findFullestStore returns the store with the least free space, or nil if none reports it.
func findFullestStore(stores []*storeStatus) *storeStatus {
	known := slices.DeleteFunc(slices.Clone(stores), func(store *storeStatus) bool { return store.FreeDiskBytes == nil })
	if len(known) == 0 {
		return nil
	}
	return slices.MinFunc(known, func(a, b *storeStatus) int { return cmp.Compare(*a.FreeDiskBytes, *b.FreeDiskBytes) })
}

func countReadyStores(stores []*storeStatus) (count int) {
	for _, store := range stores {
		if store.Health == "ready" {
			count++
		}
	}
	return count
}

func formatFreeSpace(store *storeStatus) string {
	if store.FreeDiskBytes == nil {
		return ""
	}
	return fmt.Sprintf("%.1f GiB", float64(*store.FreeDiskBytes)/(1<<30))
}

func formatFreeDisk(stores []*storeStatus) string {
	if fullest := findFullestStore(stores); fullest != nil {
		return fmt.Sprintf("%s on the fullest store, %s", formatFreeSpace(fullest), fullest.Name)
	}
	return "unknown"
}

func formatThroughput(throughput *seqkvv1.ClusterStatus_Throughput) string {
	switch {
	case throughput == nil:
		return "unknown"
	case throughput.CommitsPerSecond == 0:
		return fmt.Sprintf("none in the last %.0f s", throughput.WindowSeconds)
	}
	decimalCount := 0
	if throughput.CommitsPerSecond < 10 {
		decimalCount = 1
	}
	return fmt.Sprintf("%.*f per second, p50 %.1f ms, p99 %.1f ms (last %.0f s)", decimalCount, throughput.CommitsPerSecond,
		throughput.P50Seconds*1e3, throughput.P99Seconds*1e3, throughput.WindowSeconds)
}

func formatLag(seconds float64) string {
	if seconds < time.Minute.Seconds() {
		return fmt.Sprintf("%.1f s behind", seconds)
	}
	return fmt.Sprintf("%s behind", time.Duration(seconds)*time.Second)
}

func formatArchive(status *seqkv.ClusterStatus) string {
	switch archive := status.Archive; {
	case archive == nil && status.ClusterVersion < wire.ClusterVersion7:
		return fmt.Sprintf("unknown before cluster version %d", wire.ClusterVersion7)
	case archive == nil:
		return "none"
	case !archive.HasBase:
		return formatLag(archive.LagSeconds) + ", without a complete base"
	default:
		return formatLag(archive.LagSeconds)
	}
}

func formatPair(pair *seqkvv1.ClusterStatus_Pair) string {
	switch {
	case pair == nil || (pair.Role == "primary" && pair.PeerClusterId == ""):
		return "none"
	case pair.Role != "primary" && pair.Role != "standby":
		return fmt.Sprintf("this cluster is %s; its successor is %s", pair.Role, pair.PeerClusterId)
	}
	lag := "copying"
	if pair.LagSeconds != nil {
		lag = formatLag(*pair.LagSeconds)
	}
	if pair.Role == "standby" {
		return fmt.Sprintf("this cluster, %s; the primary is %s", lag, pair.PeerClusterId)
	}
	return fmt.Sprintf("%s, %s", pair.PeerClusterId, lag)
}

// addFigures adds the figures of status to object. One that is absent or unknown is null.
func addFigures(object jsonObject, status *seqkv.ClusterStatus) jsonObject {
	object["throughput"], object["archive"], object["pair"], object["min_free_disk_bytes"] = nil, nil, nil, nil
	if throughput := status.Throughput; throughput != nil {
		object["throughput"] = jsonObject{
			"commits_per_second": throughput.CommitsPerSecond, "p50_seconds": throughput.P50Seconds,
			"p99_seconds": throughput.P99Seconds, "window_seconds": throughput.WindowSeconds,
		}
	}
	if archive := status.Archive; archive != nil {
		object["archive"] = jsonObject{"lag_seconds": archive.LagSeconds, "has_base": archive.HasBase}
	}
	if pair := status.Pair; pair != nil {
		object["pair"] = jsonObject{"role": pair.Role, "peer_cluster_id": pair.PeerClusterId, "lag_seconds": pair.LagSeconds}
	}
	if fullest := findFullestStore(status.Stores); fullest != nil {
		object["min_free_disk_bytes"] = fullest.FreeDiskBytes
	}
	return object
}
