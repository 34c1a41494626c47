package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// importRange drops a range and imports it from the model, from snapshots before and after the engine's. Meanwhile
// the engine applies batches, serves reads of the range, merges tombstones, makes checkpoints and crashes.
func (s *simulation) importRange() {
	ctx, keyRange := s.t.Context(), s.model.generateRange(s.random, len(s.model.keys))
	require.NoError(s.t, s.engine.DropRange(ctx, keyRange))
	keys := s.model.getKeysInRange(keyRange.Start, keyRange.End)
	saveProgress := func(index int) {
		require.NoError(s.t, s.engine.SetMetadata(binary.BigEndian.AppendUint32(nil, uint32(index))))
	}
	saveProgress(0)
	makeCheckpoint(s.t, s.engine)
	importer, pageKeyCount := s.engine.NewImporter(keyRange), len(keys)/12+1
	for index, pageCount := 0, 0; index < len(keys); {
		requestSequence := s.engine.GetApplied().Sequence
		isWritten := func(key []byte) bool {
			return s.model.isWritten(key, requestSequence, s.engine.GetApplied().Sequence)
		}
		for range 3 {
			pageCount++
			if pageCount == 3 {
				advanceToCheckpoint(s.t, s.engine)
			}
			dump, page := &pb.Dump{}, keys[min(index, len(keys)):min(index+pageKeyCount, len(keys))]
			sequence := requestSequence + s.random.Uint64N(uint64(len(s.model.batches))-requestSequence)
			if len(page) > 0 {
				dump.Rows = s.model.getRows([]byte(page[0]), rowcache.GetSuccessor([]byte(page[len(page)-1])), sequence)
			}
			// This replaces the wait for the snapshots to expire.
			if !importer.usesTables {
				importer.engine.imports.takeThrough(1 << 47)
			}
			require.NoError(s.t, importer.Add(ctx, dump, isWritten))
			index += len(page)
			s.disturbImport(keyRange)
		}
		require.NoError(s.t, importer.Flush())
		saveProgress(index)
		if s.random.IntN(6) == 0 {
			s.crashAndReopen()
			index = int(binary.BigEndian.Uint32(s.engine.GetApplied().Metadata))
			importer, pageCount = s.engine.NewImporter(keyRange), 0
			s.replay()
		}
	}
	s.replay()
	closeImporter(s.t, importer)
}

func (s *simulation) disturbImport(keyRange txn.Range) {
	for range s.random.IntN(4) {
		s.model.appendRandomBatch(s.random)
	}
	pending := s.model.batches[s.engine.GetApplied().Sequence+1:]
	for _, changes := range pending[:s.random.IntN(len(pending)+1)] {
		require.NoError(s.t, s.engine.Apply(s.t.Context(), changes, nil))
	}
	// The results are undefined, but the reads must cache nothing wrong.
	for range 10 {
		s.engine.Read(s.model.generateRequest(s.random, s.engine.GetApplied().Sequence, 1))
	}
	if keys := s.model.getKeysInRange(keyRange.Start, keyRange.End); len(keys) > 0 {
		s.engine.reportTombstones([]byte(keys[s.random.IntN(len(keys))]), tombstonesInMemory)
	}
	switch s.random.IntN(6) {
	case 0:
		makeCheckpoint(s.t, s.engine)
	case 1:
		ageSnapshots(s.engine, 0)
	}
}

// isWritten reports whether a batch in (after, through] writes key.
func (m *model) isWritten(key []byte, after, through uint64) bool {
	return slices.ContainsFunc(m.batches[after+1:through+1], func(changes *store.Changes) bool {
		return slices.ContainsFunc(changes.Writes, func(write store.Write) bool {
			if write.Kind == txn.MutationDeleteRange {
				return txn.Range{Start: write.Key, End: write.Value}.Contains(key)
			}
			return bytes.Equal(write.Key, key)
		})
	})
}
