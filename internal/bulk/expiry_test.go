package bulk_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bulk"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// Read reports the cluster time 2020-01-01T12:00:00Z, and an expiry clock that is one hour behind.
func (d *fakeDatabase) Read(context.Context, seqkv.ReadRequest) (*seqkv.ReadResponse, error) {
	id := txn.NewID(time.Date(2020, 1, 1, 12, 0, 0, 0, time.UTC).UnixMicro())
	return &seqkv.ReadResponse{TransactionID: id, ExpiryClockLag: time.Hour.Microseconds()}, nil
}

func TestImportOfExpiredRowKeepsExistingKey(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	_, err := runImport(t, db, `{"key":"a","value":"existing"}`, 0)
	require.NoError(t, err)
	summary, err := runImport(t, db, `{"key":"a","value":"expired","expire_time":"2001-01-01T00:00:00Z"}`, 0)
	require.NoError(t, err)
	response, err := db.Read(t.Context(), seqkv.ReadRequest{Keys: [][]byte{[]byte("a")}})
	require.NoError(t, err)
	require.Equal(t, "existing", string(response.Entries[0].Value))
	require.Equal(t, bulk.Summary{LineCount: 1, ExpiredKeyCount: 1}, summary)
}

func TestImportComparesDeadlinesWithExpiryClock(t *testing.T) {
	t.Parallel()
	db := newFakeDatabase()
	summary, err := runImport(t, db, `{"key":"a","value":"1","expire_time":"2020-01-01T10:59:00Z"}
		{"key":"b","value":"2","expire_time":"2020-01-01 12:01:00.5+01:00"}
		{"key":"c","value":"3"}`, 0)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"b": "2", "c": "3"}, db.rows)
	require.Equal(t, bulk.Summary{LineCount: 3, KeyCount: 2, ByteCount: 4, ExpiredKeyCount: 1}, summary)
}
