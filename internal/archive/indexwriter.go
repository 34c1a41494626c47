package archive

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/archive/postings"
	"github.com/seqkv/seqkv/internal/archive/seekable"
	"github.com/seqkv/seqkv/internal/txn"
)

// defaultFileBlocks is the number of blocks in a file of postings.
const defaultFileBlocks = 128

var sorters = sync.Pool{New: func() any { return new(postings.Sorter) }}

// runInput is the content of a segment or a run, from which writeRun makes another run.
type runInput struct {
	keys, deletes postings.Source
	prefixLengths []int
	segments      []segment
}

// loadSegmentInput sorts the postings of s.
func (r *repository) loadSegmentInput(ctx context.Context, s segment) (*runInput, error) {
	content, err := r.loadContent(ctx, s.getName())
	if err != nil {
		return nil, err
	}
	input := &runInput{segments: []segment{s}}
	keys, deletes := sorters.Get().(*postings.Sorter), &postings.Sorter{}
	var event txn.Event
	if err := visitFrameEvents(seekable.Frame{}, content, func(archived archivedEvent) error {
		err := archived.decodeInto(&event)
		for _, change := range event.Changes {
			if change.Kind != txn.MutationDeleteRange {
				keys.Add(change.Key, event.Version)
				continue
			}
			key := postings.EncodeRangeDelete(txn.Range{Start: change.Key, End: change.End})
			_, prefixLength := postings.DecodeRangeDelete(key)
			deletes.Add(key, event.Version)
			input.prefixLengths = append(input.prefixLengths, prefixLength)
		}
		return err
	}); err != nil {
		return nil, newDamageError(s.getName(), err)
	}
	input.keys, input.deletes = keys.Finish(), deletes.Finish()
	sorters.Put(keys)
	return input, nil
}

// damagedRunError names the input of a merge that cannot be read.
type damagedRunError struct {
	error
	run indexObject
}

func (e damagedRunError) Unwrap() error { return e.error }

func attributeDamage(run indexObject, err error) error {
	if errors.Is(err, ErrDamaged) {
		return damagedRunError{err, run}
	}
	return err
}

// loadRunInput returns sources that read one file of run at a time.
func (r *repository) loadRunInput(ctx context.Context, run indexObject) (*runInput, error) {
	m, err := r.loadRunManifest(ctx, run)
	if err != nil {
		return nil, attributeDamage(run, err)
	}
	newSource := func(files sortedFiles) postings.Source {
		var blocks [][]byte
		fileIndex := 0
		return func() (block []byte, err error) {
			for ; len(blocks) == 0 && fileIndex < len(files.bounds) && err == nil; fileIndex++ {
				err = retryUnlessDamaged(ctx, "read the index", func() (err error) {
					blocks, err = r.loadRecords(ctx, files.getName(fileIndex))
					return err
				})
			}
			if err == nil && len(blocks) > 0 {
				block, blocks = blocks[0], blocks[1:]
			}
			return block, attributeDamage(run, err)
		}
	}
	return &runInput{
		keys: newSource(m.keyFiles), deletes: newSource(m.deleteFiles), prefixLengths: m.prefixLengths, segments: m.decodeSegments(nil),
	}, nil
}

// retryUnlessDamaged keeps a failed request from discarding the work of a long merge.
func retryUnlessDamaged(ctx context.Context, action string, attempt func() error) (damage error) {
	err := retry(ctx, action, func() error {
		err := attempt()
		if errors.Is(err, ErrDamaged) {
			damage, err = err, nil
		}
		return err
	})
	return errors.Join(err, damage)
}

// writeRun writes the files of run and then its manifest. inputs are in the order of the log.
func (x *indexer) writeRun(ctx context.Context, run indexObject, inputs []*runInput) error {
	m := newRunManifest(run)
	var keys, deletes []postings.Source
	var segments []segment
	for _, input := range inputs {
		keys, deletes, segments = append(keys, input.keys), append(deletes, input.deletes), append(segments, input.segments...)
		m.prefixLengths = append(m.prefixLengths, input.prefixLengths...)
	}
	slices.Sort(m.prefixLengths)
	m.prefixLengths, m.encodedSegments = slices.Compact(m.prefixLengths), encodeSegments(slices.Compact(sortByStart(segments)))
	if err := x.writeFiles(ctx, run, &m.keyFiles, keys); err != nil {
		return err
	} else if err := x.writeFiles(ctx, run, &m.deleteFiles, deletes); err != nil {
		return err
	}
	return retry(ctx, "write the index", func() error { return x.archiver.putRecords(ctx, run.getName(), m.encodeRecords()) })
}

// writeFiles merges sources into files. It compresses and writes one while it merges the next.
func (x *indexer) writeFiles(ctx context.Context, run indexObject, files *sortedFiles, sources []postings.Source) error {
	var blocks []postings.Block
	written := make(chan error, 1)
	written <- nil
	startWrite := func() error {
		if err := <-written; err != nil || len(blocks) == 0 {
			written <- err
			return err
		}
		var first postings.Reader
		first.Reset(blocks[0].Data)
		first.Next()
		name, content := files.getName(len(files.bounds)), blocks
		files.addBound(first.Posting)
		blocks = nil
		go func() {
			written <- retry(ctx, "write the index", func() error { return x.putPostings(ctx, run, name, content) })
		}()
		return nil
	}
	err := postings.Merge(sources, func(block postings.Block) error {
		if blocks = append(blocks, block); len(blocks) < x.archiver.config.fileBlocks {
			return ctx.Err()
		}
		return startWrite()
	})
	if err == nil {
		err = startWrite()
	}
	return errors.Join(err, <-written)
}

// putPostings writes blocks without the postings that have been erased.
func (x *indexer) putPostings(ctx context.Context, run indexObject, name string, blocks []postings.Block) error {
	for {
		fenceVersion, filters := x.erasures.getFilters(run)
		frames := x.archiver.newFrames(name)
		for _, block := range blocks {
			data, err := filterBlock(filters, name, block)
			if err != nil {
				return err
			}
			addPostingFrame(frames, data)
		}
		// A merge soon deletes the file, so it counts as an object that the retention has passed.
		if err := x.archiver.putRows(ctx, name, x.archiver.finishFrames(name, frames), fenceVersion, 0); !errors.Is(err, errFenced) {
			return err
		} else if err := x.erasures.refreshFilters(ctx, x.archiver); err != nil {
			return err
		}
	}
}
