package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/txn"
)

// A merge may write postings long after it has read them, when an erasure has already rewritten its inputs. So an
// erasure records its ranges before it raises the fence, and the indexer applies them to each file that it writes.

const (
	erasureDirectory  = "erasure"
	erasureNameFormat = erasureDirectory + "/%020d-"
)

// RecordErasure lets indexers remove the keys that EraseRows removes. It must precede FenceArchivers.
func (e *Eraser) RecordErasure(ctx context.Context, ranges []txn.Range, version uint64) error {
	if err := e.checkID(ctx); err != nil {
		return err
	}
	return e.repository.putJSON(ctx, fmt.Sprintf(erasureNameFormat, version)+rand.Text(), ranges)
}

func parseErasureName(name string) (version uint64, isValid bool) {
	_, err := fmt.Sscanf(name, erasureNameFormat, &version)
	return version, err == nil
}

// erasureFilters are the recorded erasures.
type erasureFilters struct {
	mutex sync.Mutex
	// fenceVersion was read before filters were listed.
	fenceVersion uint64
	filters      map[string]rowFilter
}

// getFilters returns the erasures through fenceVersion that can affect run.
func (e *erasureFilters) getFilters(run indexObject) (fenceVersion uint64, filters []rowFilter) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, filter := range e.filters {
		if run.start.Version < filter.version {
			filters = append(filters, filter)
		}
	}
	return e.fenceVersion, filters
}

func (e *erasureFilters) refreshFilters(ctx context.Context, a *Archiver) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	fenceVersion, err := a.loadFence(ctx)
	if err != nil {
		return err
	}
	names, err := objectstore.ListExhaustively(ctx, a.objects, erasureDirectory)
	if err != nil {
		return err
	}
	filters := map[string]rowFilter{}
	for _, name := range names {
		filter, isLoaded := e.filters[name]
		if version, isValid := parseErasureName(name); isValid && !isLoaded {
			filter.version = version
			err := a.getJSON(ctx, name, &filter.ranges)
			// A damaged record would otherwise stop the index for good. The erasure has cleaned the files that existed.
			if errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
				slog.Error("cannot apply an erasure to the history index; repeat it", "error", err)
			} else if err != nil {
				return err
			}
		}
		filters[name] = filter
	}
	e.fenceVersion, e.filters = fenceVersion, filters
	return nil
}

// deleteErasures deletes the records of the erasures that affect no version after startVersion.
func (a *Archiver) deleteErasures(ctx context.Context, startVersion uint64) error {
	names, err := a.objects.List(ctx, erasureDirectory, "")
	return errors.Join(err, a.deleteObjects(ctx, slices.DeleteFunc(names, func(name string) bool {
		version, isValid := parseErasureName(name)
		return !isValid || version > startVersion
	})))
}

func hasRangeDeletes(postingFileName string) bool {
	return strings.Contains(path.Base(postingFileName), fileSeparator+deleteLetter)
}

// filterBlock returns the data of block, which belongs to the file with name, without what filters select.
func filterBlock(filters []rowFilter, name string, block postings.Block) ([]byte, error) {
	for _, filter := range filters {
		if !hasRangeDeletes(name) && !txn.RangeSet(filter.ranges).Overlaps(block.Keys) {
			continue
		} else if filtered, err := filter.filterPostings(name, block.Data); err != nil {
			return nil, err
		} else if filtered != nil {
			block.Data = filtered
		}
	}
	return block.Data, nil
}

// filterPostings is filterRecord for a block in the file of postings with name.
func (f rowFilter) filterPostings(name string, block []byte) ([]byte, error) {
	isRangeDelete := hasRangeDeletes(name)
	return postings.Filter(block, func(posting postings.Posting) bool {
		change := txn.Change{Key: posting.Key}
		if isRangeDelete {
			keyRange, _ := postings.DecodeRangeDelete(posting.Key)
			change = txn.Change{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}
		}
		return posting.Version < f.version && f.coversChange(change)
	})
}
