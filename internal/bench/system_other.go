//go:build !unix

package bench

import (
	"errors"

	"github.com/seqkv/seqkv/internal/devcluster"
)

func isInMemory(string) bool { return false }

func pauseChild(*devcluster.Child) error { return errors.ErrUnsupported }

func resumeChild(*devcluster.Child) error { return errors.ErrUnsupported }
