package archive

import (
	"fmt"
	"time"

	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

// errUnknownLag refuses a restore by time whose last batch is dated by the expiry clock.
var errUnknownLag = fmt.Errorf("%w: the second release archived this period, so its commit times may be too early; "+
	"the version below is that of the restore point only if the expiry clock did not lag", ErrDamaged)

// checkLaggingTimes returns an error if one of outcomes, which a restore to p would include, was committed after
// p.Time. That is possible only in a base or a batch without expiryClockLag, which is dated by the expiry clock. Its
// only cluster times are those of the IDs, which precede their commits. See journal/commit-times.md.
func (p RestorePoint) checkLaggingTimes(expiryClockLag *int64, outcomes [][]byte) error {
	if p.Time == nil || expiryClockLag != nil {
		return nil
	}
	for _, encoded := range outcomes {
		record := txn.Record(encoded)
		version, commitTime, _ := record.Split()
		idTime := record.ID().Time()
		if record.Status() == txn.StatusCommitted && idTime > p.Time.UnixMicro() &&
			idTime-commitTime > clustertime.MaxError.Microseconds() {
			return fmt.Errorf("%w: its commit times are too early; the ID of %s is dated %s, after the restore point",
				ErrDamaged, Position{Version: version, Time: commitTime},
				time.UnixMicro(idTime).UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}
