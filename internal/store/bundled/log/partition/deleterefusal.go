package partition

// GetDeleteRefusal is GetStorageRefusal for the transactions that only delete.
func (a *Admission) GetDeleteRefusal() error {
	if a.storePart == nil {
		return nil
	}
	return a.storePart.deleteRefusal
}
