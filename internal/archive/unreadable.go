package archive

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

// mediaCheckingStore reports an object as damaged if its reads keep failing with EIO, as on a bad sector. A reader can
// then use another object instead.
type mediaCheckingStore struct{ objectstore.Store }

func (s mediaCheckingStore) Get(ctx context.Context, name string) (data []byte, err error) {
	for range maxReadAttempts {
		if data, err = s.Store.Get(ctx, name); !errors.Is(err, syscall.EIO) {
			return data, err
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

func (r *repository) withMediaChecks() *repository {
	return &repository{objects: mediaCheckingStore{r.objects}, clusterID: r.clusterID}
}

// unwrapStore returns objects without its media checks, which hide that it is a bucket.
func unwrapStore(objects objectstore.Store) objectstore.Store {
	if checking, isWrapped := objects.(mediaCheckingStore); isWrapped {
		return checking.Store
	}
	return objects
}
