package partition

import "github.com/seqkv/seqkv/internal/store"

// GetRoleGeneration returns the store.GetRoleGeneration of the last applied record.
func (r *Replica) GetRoleGeneration() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return store.GetRoleGeneration(r.state)
}

// GetStorageRefusal returns TransactionRefusal as it would be with an empty queue.
func (a *Admission) GetStorageRefusal() error {
	if a.storePart == nil {
		return nil
	}
	return a.storePart.TransactionRefusal
}
