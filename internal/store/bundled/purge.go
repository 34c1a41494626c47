package bundled

import (
	"cmp"
	"context"
	"fmt"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
)

type purge struct {
	backend *Backend
	log     *partition.LogPurge
	storage *shard.Purge
}

// NewPurge implements store.Backend.
func (b *Backend) NewPurge(erasure store.Erasure) store.Purge {
	return &purge{backend: b, log: b.replicas.NewLogPurge(erasure.Sequence), storage: b.shards.NewPurge(erasure)}
}

func (p *purge) Advance(ctx context.Context, releasedSequence uint64) error {
	p.backend.retention.Release(releasedSequence)
	if err := cmp.Or(p.log.Advance(ctx), p.storage.Advance(ctx, releasedSequence)); err != nil {
		return err
	}
	var partitions []uint32
	for index := range uint32(store.MaxPartitions) {
		if p.backend.replicas.GetReplica(index) != nil {
			partitions = append(partitions, index)
		}
	}
	// Such files may have the only copy of other rows, so their owner decides when to delete them.
	path, err := p.backend.directory.FindLeftover(partitions)
	if path != "" {
		return fmt.Errorf("%q is set aside and may have the data", path)
	}
	return err
}
