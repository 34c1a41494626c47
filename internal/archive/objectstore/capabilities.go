package objectstore

import "context"

// Renamer is a Store that can give an object another name in the same directory, which needs no free space.
type Renamer interface {
	Rename(ctx context.Context, oldName, newName string) error
}

// CanWriteLate reports whether objects may execute a write up to RequestLifetime after it was sent.
func CanWriteLate(objects Store) bool {
	_, isBucket := objects.(*bucket)
	return isBucket
}
