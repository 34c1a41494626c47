package bundled

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/wire"
)

// damageSparseTables flips one bit of each copy. Each has it in another table, whose only block
// spans all other rows.
func damageSparseTables(t *testing.T, hasParity bool) (*testCluster, *workload) {
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.applyBatches(5)
	w.checkpointAll()
	for index := range c.processes {
		w.Apply(w.NewWinner(storetest.Put(fmt.Sprint("A", index), string(getMarkedValue(index))), storetest.Put("~", "")))
		w.checkpointAll()
	}
	for index, process := range c.processes {
		c.stop(process)
		if !hasParity {
			removeParityFiles(t, &process.config)
		}
		marker := getMarkedValue(index)[500:508]
		offsets := findTables(t, process, marker)
		require.Len(t, offsets, 1)
		for path, offset := range offsets {
			file, err := process.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{marker[0] ^ 0b100}, int64(offset))
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
	for _, process := range c.processes {
		c.start(process)
	}
	return c, w
}

func TestDamagedSparseTablesLoseNothing(t *testing.T) {
	t.Parallel()
	c, w := damageSparseTables(t, true)
	c.waitUntilRepaired()
	w.checkAll()
}

func TestKnownIssueSparseTablesWithoutParityLoseIntactRows(t *testing.T) {
	t.Parallel()
	c, _ := damageSparseTables(t, false)
	var symptom error
	c.waitUntil(func() error {
		result := c.processes[0].Read(c.newContext(), []*pb.ReadRequest{{Scan: &pb.ScanRange{Start: []byte("a"), Limit: 1}}})[0]
		if result.Error == nil {
			return nil
		}
		err := wire.DecodeError(result.Error)
		if !errors.Is(err, engine.ErrCorrupt) {
			return err
		}
		for _, process := range c.processes {
			if process.cluster.GetView().Local.GetLoss() == nil {
				return fmt.Errorf("%s has not finished its repair", process.name)
			}
		}
		symptom = err
		return nil
	})
	knownissue.ExpectFailure(t, "damaged-sparse-tables", symptom)
}
