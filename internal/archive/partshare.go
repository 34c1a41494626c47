package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/txn"
)

// The parts of a restore can choose different bases: one may be new, or damaged where only one part reads it. Every base
// gives the same rows at a version, but divides the keys differently. So the fingerprint of the restore names the base of
// the first part, and a part with another base takes its keys from that division.

// partShare is the work of a part according to the base of the first part.
type partShare struct {
	fingerprint []byte
	keys        txn.RangeSet
}

// getFingerprint returns that of a restore of p.Target whose keys are divided by base.
func (p *Plan) getFingerprint(base *manifest) []byte {
	hash := xxh3.HashString128(fmt.Sprintln(p.ClusterID, p.Target.Version, base.Directory, base.End.Version, len(base.Parts))).Bytes()
	return hash[:]
}

// planShare returns a plan of p.part for the restore with fingerprint, or nil if that restores another state.
func (p *Plan) planShare(ctx context.Context, fingerprint []byte, progressOutput io.Writer) (*Plan, error) {
	c, err := p.repository.loadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(c.bases, func(base *manifest) bool { return bytes.Equal(p.getFingerprint(base), fingerprint) })
	if index < 0 {
		return nil, nil
	}
	fmt.Fprintln(progressOutput, "restore: part 1 uses another base, so this part checks its share again")
	point := RestorePoint{Version: &p.Target.Version}
	first := &Plan{repository: p.repository, base: c.bases[index], part: p.part}
	if len(first.base.Summaries) == len(first.base.Parts) {
		first.selectParts()
	} else if _, err := first.verify(ctx, c, point, progressOutput); err != nil {
		return nil, err
	}
	share := &partShare{fingerprint: fingerprint, keys: newBaseSource(sortSections(first.sections)).GetPartRanges(p.part)}
	return p.repository.planRestore(ctx, c, point, p.part, share, progressOutput)
}

// listReadKeys returns the keys of the cells that p.part reads from its base. It requires p.sections.
func (p *Plan) listReadKeys() (keys txn.RangeSet) {
	source := newBaseSource(sortSections(p.sections))
	if p.share == nil {
		return source.GetPartRanges(p.part)
	}
	for index := range source.Cells {
		if cellRange := source.GetCellRange(index, index+1); p.share.keys.Overlaps(cellRange) {
			keys = keys.Add(cellRange)
		}
	}
	return keys
}
