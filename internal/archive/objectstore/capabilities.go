package objectstore

// CanWriteLate reports whether objects may execute a write up to RequestLifetime after it was sent.
func CanWriteLate(objects Store) bool {
	_, isBucket := objects.(*bucket)
	return isBucket
}
