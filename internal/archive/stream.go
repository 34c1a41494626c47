package archive

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
)

// readFirstChunk returns the summary after the first chunk, which has the version and the horizon of the whole backup.
func readFirstChunk(input io.Reader) (Summary, error) {
	errFirstChunk := errors.New("first chunk is read")
	summary, err := Read(input, func(*pb.Dump, int) error { return errFirstChunk })
	if errors.Is(err, errFirstChunk) {
		err = nil
	}
	return summary, err
}

// RestoreStream is Restore for an input that can be read only once. It touches the cluster only after the
// first chunk has passed its check. Damage after that leaves a cluster that serves nothing.
func RestoreStream(
	ctx context.Context, log store.Log, input io.Reader, progressOutput io.Writer,
) (summary Summary, version uint64, err error) {
	var consumed bytes.Buffer
	if summary, err = readFirstChunk(io.TeeReader(input, &consumed)); err != nil {
		return Summary{}, 0, err
	}
	version, err = runRestore(ctx, log, summary, func(r *restorer) (err error) {
		advance, finish := progress.Start(progressOutput, "restore", 0, progress.Bytes)
		defer finish()
		summary, err = Read(io.MultiReader(&consumed, input), func(dump *pb.Dump, chunkBytes int) error {
			advance(chunkBytes)
			return r.addChunk(dump)
		})
		return err
	})
	return summary, version, err
}
