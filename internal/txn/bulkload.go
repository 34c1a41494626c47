package txn

// FailureRangeReserved is the only failure of its outcome. Its Key, which a mutation or the idempotency key writes, is
// in the range of a bulk load. It has no Index.
const FailureRangeReserved FailureReason = 32

// FindWriteIn returns a key in keyRange that t writes, or nil.
func (t *Transaction) FindWriteIn(keyRange Range) []byte {
	if len(t.IdempotencyKey) > 0 && keyRange.Contains(t.IdempotencyKey) {
		return t.IdempotencyKey
	}
	for index := range t.Mutations {
		switch m := &t.Mutations[index]; {
		case m.Kind == MutationDeleteRange && !keyRange.Overlaps(Range{Start: m.Key, End: m.End}):
		case keyRange.Contains(m.Key):
			return m.Key
		case m.Kind == MutationDeleteRange:
			return keyRange.Start
		}
	}
	return nil
}
