package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/seqkvtest"
)

type testCluster struct {
	*seqkvtest.Cluster
	t      *testing.T
	client *client.Client
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{Cluster: seqkvtest.StartCluster(t), t: t}
	var err error
	c.client, err = client.Open(
		t.Context(),
		client.Config{Endpoint: &wire.Endpoint{Name: "test"}, Addresses: c.StoreAddresses},
	)
	require.NoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

func (c *testCluster) put(key, value string) *seqkv.Outcome {
	outcome, err := c.DB.RunTransaction(c.t.Context(), func(tx *seqkv.Txn) error {
		tx.Put([]byte(key), []byte(value))
		return nil
	})
	require.NoError(c.t, err)
	return outcome
}

func (c *testCluster) scanAll() []seqkv.Item {
	response, err := c.DB.Scan(c.t.Context(), seqkv.ScanRequest{})
	require.NoError(c.t, err)
	require.False(c.t, response.More)
	return response.Entries
}

// fill writes enough for several restore batches.
func (c *testCluster) fill() {
	for index := range 12 {
		c.put(fmt.Sprint("large/", index), strings.Repeat("v", txn.MaxValueBytes))
	}
}

func (c *testCluster) takeBackup() []byte {
	var output bytes.Buffer
	_, err := Write(c.t.Context(), c.client, &output, 0, io.Discard)
	require.NoError(c.t, err)
	return output.Bytes()
}

// restore verifies data and restores input, which is the same backup unless the test damages it.
func (c *testCluster) restore(data []byte, input io.Reader) (uint64, error) {
	summary, err := verifyBytes(data)
	require.NoError(c.t, err)
	log := c.client.OpenLog()
	defer log.Close()
	return Restore(c.t.Context(), log, input, summary, io.Discard)
}

func restoreIntoNewCluster(t *testing.T, data []byte) (*testCluster, uint64) {
	c := startCluster(t)
	version, err := c.restore(data, bytes.NewReader(data))
	require.NoError(t, err)
	return c, version
}

func TestRestoreDoesNotRewriteHistory(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.fill()
	before := source.put("key", "before")
	expected := source.scanAll()
	data := source.takeBackup()
	after := source.put("key", "after")

	first, baseVersion := restoreIntoNewCluster(t, data)
	require.Equal(t, expected, first.scanAll())
	require.Greater(t, baseVersion, after.Version)
	require.Less(t, baseVersion, uint64(1)<<53)
	outcome, err := first.DB.GetOutcome(t.Context(), before.ID)
	require.NoError(t, err)
	require.Equal(t, before, outcome)
	_, err = first.DB.GetOutcome(t.Context(), after.ID)
	require.ErrorIs(t, err, seqkv.ErrIDExpired)
	require.Equal(t, baseVersion+1, first.put("key", "restored").Version)

	// A backup of a restored cluster, restored twice, while each earlier cluster keeps committing.
	data, previous := first.takeBackup(), first
	for range 2 {
		lost := previous.put("key", "lost")
		previous, baseVersion = restoreIntoNewCluster(t, data)
		require.Greater(t, baseVersion, lost.Version)
		_, err = previous.DB.GetOutcome(t.Context(), lost.ID)
		require.ErrorIs(t, err, seqkv.ErrIDExpired)
	}

	_, err = source.restore(data, bytes.NewReader(data))
	require.ErrorContains(t, err, "requires a new cluster")
	require.Equal(t, after.Version+1, source.put("key", "unaffected").Version)
}

func TestInterruptedRestoreServesNothing(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t), startCluster(t)
	source.fill()
	data := source.takeBackup()
	errRead := errors.New("read failed")
	waitForBatch := readerFunc(func([]byte) (int, error) {
		require.Eventually(t, func() bool {
			status, err := target.client.GetStatus(t.Context())
			return err == nil && status.State.Version > 0
		}, time.Minute, 10*time.Millisecond)
		return 0, io.EOF
	})
	_, err := target.restore(
		data,
		io.MultiReader(bytes.NewReader(data[:len(data)-1]), waitForBatch, iotest.ErrReader(errRead)),
	)
	require.ErrorIs(t, err, errRead)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = target.DB.Scan(ctx, seqkv.ScanRequest{})
	require.Error(t, err)
	status, err := target.DB.GetStatus(t.Context())
	require.NoError(t, err)
	require.Contains(t, strings.Join(status.Warnings, "\n"), "restore")
	_, err = Write(t.Context(), target.client, io.Discard, 0, io.Discard)
	require.ErrorContains(t, err, "incomplete")
	_, err = target.restore(data, bytes.NewReader(data))
	require.ErrorContains(t, err, "partial data")
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }
