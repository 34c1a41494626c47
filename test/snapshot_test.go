//go:build unix

package test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/harness"
)

func scanSnapshot(t *testing.T, snapshot *seqkv.Snapshot, isReverse bool) (items map[string]seqkv.Item) {
	items = map[string]seqkv.Item{}
	for request := (seqkv.ScanRequest{Limit: 7, Reverse: isReverse}); ; {
		page, err := snapshot.Scan(t.Context(), request)
		require.NoError(t, err)
		for _, item := range page.Entries {
			item.Value = append([]byte{}, item.Value...)
			items[string(item.Key)] = item
		}
		if !page.More {
			return items
		} else if isReverse {
			request.End = page.ContinueKey
		} else {
			request.Start = page.ContinueKey
		}
	}
}

// TestLongSnapshotOutlivesVersionAndCopy reads a snapshot after its version has expired and a store has died.
func TestLongSnapshotOutlivesVersionAndCopy(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"three", "sharded"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[name](t)
			dialed, embedded := cluster.Clients[0].DB, cluster.Clients[3].DB
			stop := startWorkload(t, cluster.Clients, 1)
			require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
				if read(t, cluster.Clients[0], "key").Version < 300 {
					return errors.New("the workload has too few commits")
				}
				return nil
			}))
			snapshot, err := dialed.OpenSnapshot(t.Context())
			require.NoError(t, err)
			atVersion := seqkv.ScanRequest{ReadVersion: snapshot.GetID().Version, HasReadVersion: true}
			expected, err := embedded.Scan(t.Context(), atVersion)
			require.NoError(t, err)
			require.NotEmpty(t, expected.Entries)
			checkContent := func() {
				for _, isReverse := range []bool{false, true} {
					actual := scanSnapshot(t, snapshot, isReverse)
					require.Len(t, actual, len(expected.Entries))
					for _, item := range expected.Entries {
						item.Value = append([]byte{}, item.Value...)
						require.Equal(t, item, actual[string(item.Key)])
					}
				}
				last := expected.Entries[len(expected.Entries)-1]
				response, err := embedded.Read(t.Context(),
					seqkv.ReadRequest{
						Keys: [][]byte{last.Key, []byte("absent")}, SnapshotID: snapshot.GetID().String(),
					})
				require.NoError(t, err)
				require.Equal(t, []uint64{last.Version, 0},
					[]uint64{response.Entries[0].Version, response.Entries[1].Version})
			}
			checkContent()
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				if _, err := embedded.Scan(ctx, atVersion); !errors.Is(err, seqkv.ErrSnapshotExpired) {
					return errors.Join(errors.New("the version has not expired"), err)
				}
				return nil
			}))
			cluster.Stores[1].Kill()
			checkContent()
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			checkContent()
			stop()

			require.NoError(t, snapshot.Close())
			_, err = snapshot.Scan(t.Context(), seqkv.ScanRequest{})
			require.ErrorIs(t, err, seqkv.ErrSnapshotExpired)
			_, err = dialed.Scan(t.Context(), seqkv.ScanRequest{SnapshotID: "1"})
			require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
			for range 16 {
				_, _ = embedded.CreateSnapshot(t.Context())
			}
			_, err = embedded.CreateSnapshot(t.Context())
			require.ErrorIs(t, err, seqkv.ErrOverloaded)
		})
	}
}
