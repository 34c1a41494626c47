package bundled

import "context"

// Checkpoint makes the applied batches and the cache list durable in storage.
func (b *Backend) Checkpoint(ctx context.Context) error {
	data := b.shards.GetStore()
	if data == nil {
		return nil
	}
	_, err := data.GetEngine().Checkpoint(ctx)
	data.GetEngine().SaveCacheList()
	return err
}
