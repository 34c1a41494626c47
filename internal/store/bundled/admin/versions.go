package admin

import (
	"context"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// CheckUpgraded returns txn.ErrIncompatible if a process in the result of Describe lacks wire.MaxVersion.
func (o *Operator) CheckUpgraded(ctx context.Context) error {
	description, err := o.Describe(ctx)
	for _, report := range description.GetReports() {
		if report.MaxVersion != 0 && report.MaxVersion < wire.MaxVersion {
			return txn.ErrIncompatible.Withf("store %q speaks up to version %d, expected %d; upgrade it first",
				report.Name, report.MaxVersion, wire.MaxVersion)
		}
	}
	return err
}
