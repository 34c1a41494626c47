package simulation

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
)

const maxObjectLatency = 50 * time.Millisecond

var errObjectStore = errors.New("simulated failure of the object store")

// objectStore implements objectstore.Store in memory.
type objectStore struct {
	objects map[string][]byte
	// isFailing makes half of the calls fail, before or after their effect.
	isFailing bool
}

func (s *objectStore) runCall(call func() error) error {
	sleepUpTo(maxObjectLatency)
	if s.isFailing && rand.N(4) == 0 {
		return errObjectStore
	}
	err := call()
	sleepUpTo(maxObjectLatency)
	if s.isFailing && rand.N(3) == 0 {
		return errObjectStore
	}
	return err
}

func (s *objectStore) Put(_ context.Context, name string, data []byte) error {
	return s.runCall(func() error {
		s.objects[name] = bytes.Clone(data)
		return nil
	})
}

func (s *objectStore) Overwrite(ctx context.Context, name string, data []byte) error {
	return s.Put(ctx, name, data)
}

func (s *objectStore) Replace(_ context.Context, name string, previous, data []byte) error {
	return s.runCall(func() error {
		if current, exists := s.objects[name]; !exists {
			return fs.ErrNotExist
		} else if !bytes.Equal(current, previous) {
			return objectstore.ErrChanged
		}
		s.objects[name] = bytes.Clone(data)
		return nil
	})
}

func (s *objectStore) CheckExists(ctx context.Context, name string) error {
	_, err := s.Get(ctx, name)
	return err
}

func (s *objectStore) Get(_ context.Context, name string) (data []byte, err error) {
	err = s.runCall(func() error {
		stored, exists := s.objects[name]
		data = bytes.Clone(stored)
		if !exists {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

func (s *objectStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Get(ctx, name)
	return data[min(offset, int64(len(data))):min(offset+length, int64(len(data)))], err
}

func (s *objectStore) List(_ context.Context, directory, startAfter string) (names []string, err error) {
	err = s.runCall(func() error {
		isInDirectory := func(name string) bool { return strings.HasPrefix(name, directory+"/") && name > startAfter }
		names = selectElements(slices.Sorted(maps.Keys(s.objects)), isInDirectory)
		return nil
	})
	return names, err
}

func (s *objectStore) Delete(_ context.Context, name string) error {
	return s.runCall(func() error {
		delete(s.objects, name)
		return nil
	})
}

func (s *objectStore) DeleteRemnants(context.Context, string, func(string, []byte) bool) error {
	return nil
}
