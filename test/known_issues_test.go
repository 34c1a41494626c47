//go:build unix

package test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

func TestKnownIssueRepeatedRedisCommandAppliesTwice(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{ServesRESP: true}})
	sendIncrement := func() net.Conn {
		conn, err := net.Dial("tcp", cluster.Nodes[0].RESPAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, "INCR gold\r\n")
		require.NoError(t, err)
		return conn
	}
	// The client gets no reply, and repeats the command on a new connection.
	sendIncrement()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if !read(t, cluster.Clients[0], "gold").Items[0].Exists {
			return errors.New("the first command has not committed")
		}
		return nil
	}))
	reply, err := bufio.NewReader(sendIncrement()).ReadString('\n')
	require.NoError(t, err)
	var symptom error
	if reply != ":1\r\n" {
		require.Equal(t, ":2\r\n", reply)
		symptom = errors.New("the increment applied twice")
	}
	knownissue.ExpectFailure(t, "suspect-11", symptom)
}

func TestKnownIssueUUIDInDataCountsAsIdempotencyKey(t *testing.T) {
	t.Parallel()
	client := startCluster(t, harness.Options{}).Clients[0]
	commit(t, client, newPut("order/1", client.DB.NewID().String()))
	outcome, err := client.DB.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		_, err := tx.Get(t.Context(), []byte("gold"))
		return err
	}, seqkv.WithIdempotencyKey([]byte("order/1")))
	var symptom error
	if !errors.Is(err, seqkv.ErrInvalidArgument) {
		require.NoError(t, err)
		require.Equal(t, seqkv.StatusDuplicate, outcome.Status)
		symptom = errors.New("the first use of the idempotency key is a duplicate")
	}
	knownissue.ExpectFailure(t, "suspect-9", symptom)
}

func TestKnownIssueKeyOutlastsItsDeadlineAfterAnOutage(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	cluster := startCluster(t, harness.Options{})
	client := cluster.Clients[0]
	putRows(t, client.DB, "lock/", 1, nil, client.DB.NewID().Time()+ttl.Microseconds())
	killAll(cluster.GetProcesses())
	time.Sleep(ttl)
	for _, store := range cluster.Stores {
		require.NoError(t, cluster.UpdateSettings(store, func(s *faultfs.Settings) { s.BootCount = 1 }))
	}
	// A node has the boot clock of this machine, which has measured the outage.
	for _, node := range cluster.Nodes {
		node.Command = append(node.Command, "--priority", "0")
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	var symptom error
	if read(t, client, "lock/00000").Items[0].Exists {
		symptom = errors.New("a fresh read returned the key after its deadline")
	}
	knownissue.ExpectFailure(t, "suspect-15", symptom)
}

func TestKnownIssueUnfinishedFunctionCommitsPartialWrites(t *testing.T) {
	t.Parallel()
	client := startCluster(t, harness.Options{}).Clients[0]
	_, err := client.DB.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		tx.Add([]byte("buyer"), -50)
		task := time.AfterFunc(time.Hour, func() { tx.Add([]byte("seller"), 50) })
		t.Cleanup(func() { task.Stop() })
		return nil
	}, seqkv.WithIdempotencyKey([]byte("trade/1")))
	require.NoError(t, err)
	var symptom error
	if items := read(t, client, "buyer", "seller").Items; items[0].Exists && !items[1].Exists {
		symptom = errors.New("half of the trade has committed")
	}
	knownissue.ExpectFailure(t, "suspect-10", symptom)
}
