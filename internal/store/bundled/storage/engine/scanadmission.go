package engine

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"
)

// A page that ends before its range does is either read again and again, like the top of a leaderboard, or is one step
// of a pass over all rows, which would replace the whole cache. So it is cached only at its second miss, and at a
// limited rate, because two passes can follow each other closely. See journal/table-index.md.

const (
	// rememberedPageCount is the number of pages whose first miss is remembered.
	rememberedPageCount = 4096
	// Pages take at least minPageTurnover to fill the pool, after a burst of pageBurstPercent of it.
	minPageTurnover  = 10 * time.Minute
	pageBurstPercent = 1
)

// pageAdmission selects the incomplete pages of scans that are cached.
type pageAdmission struct {
	// hashes has those of the bounds at which recent pages began.
	hashes  [rememberedPageCount]atomic.Uint64
	limiter *rate.Limiter
}

func newPageAdmission(poolBytes int64) *pageAdmission {
	return &pageAdmission{limiter: rate.NewLimiter(
		rate.Limit(float64(poolBytes)/minPageTurnover.Seconds()), max(int(poolBytes*pageBurstPercent/100), 2*maxWindowBytes))}
}

// admitPage records a miss of the page that begins at bound, and reports whether its byteCount bytes may be cached.
func (a *pageAdmission) admitPage(bound []byte, byteCount int) bool {
	hash := xxh3.Hash(bound)
	return a.hashes[hash%rememberedPageCount].Swap(hash) == hash && a.limiter.AllowN(time.Now(), byteCount)
}
