package seqkv_test

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

const (
	hotKey = "guild/7"
	// hotKeyRefusal is a part of the message of a refusal.
	hotKeyRefusal = `contention on key "guild/7"`
	// refusalTimeout limits the wait for the first refusal.
	refusalTimeout = time.Minute
)

// overloadKey increments hotKey from more callers than its queue takes, each of which repeats a refused transaction at
// once. stop returns the number of commits.
func overloadKey(t *testing.T, dbs ...*seqkv.DB) (stop func() int64) {
	const callerCount, functionDuration = 400, 20 * time.Millisecond
	stopped, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var commitCount atomic.Int64
	increment := func(tx *seqkv.Txn) error {
		item, err := tx.Get(t.Context(), []byte(hotKey))
		count, _ := strconv.Atoi(string(item.Value))
		tx.Put([]byte(hotKey), fmt.Append(nil, count+1))
		time.Sleep(functionDuration)
		return errors.Join(err, stopped.Err())
	}
	for index := range callerCount {
		callers.Go(func() {
			for stopped.Err() == nil {
				_, err := dbs[index%len(dbs)].RunTransaction(t.Context(), increment, seqkv.WithRetryTimeout(time.Hour))
				if err == nil {
					commitCount.Add(1)
				} else if !errors.Is(err, context.Canceled) {
					assert.ErrorIs(t, err, seqkv.ErrOverloaded)
				}
			}
		})
	}
	stop = func() int64 {
		cancel()
		callers.Wait()
		return commitCount.Load()
	}
	t.Cleanup(func() { stop() })
	return stop
}

// commitFunc sends a rewrite of hotKey with id and readVersion, and returns the text of the answer.
type commitFunc func(id seqkv.ID, readVersion uint64) (string, error)

func newLibraryCommit(t *testing.T, db *seqkv.DB) commitFunc {
	return func(id seqkv.ID, readVersion uint64) (string, error) {
		outcome, err := db.Commit(t.Context(), &seqkv.Transaction{
			ID: id, ReadVersion: readVersion, HasReadVersion: true, ReadKeys: [][]byte{[]byte(hotKey)},
			Mutations: []seqkv.Mutation{{Kind: seqkv.MutationDelete, Key: []byte(hotKey)}},
		})
		if classified, isClassified := errors.AsType[*seqkv.Error](err); isClassified {
			return classified.Reason + " " + classified.Message, nil
		}
		return fmt.Sprint(outcome), err
	}
}

func newJSONCommit(endpoint string) commitFunc {
	return func(id seqkv.ID, readVersion uint64) (string, error) {
		body := fmt.Sprintf(`{"transactionId":%q,"readVersion":%d,"readKeys":[%q],"mutations":[{"delete":{"key":%[3]q}}]}`,
			id, readVersion, base64.StdEncoding.EncodeToString([]byte(hotKey)))
		response, err := http.Post("http://"+endpoint+"/seqkv.v1.KVService/Commit", "application/json", strings.NewReader(body))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		return response.Header.Get("Seqkv-Reason") + " " + strings.ReplaceAll(string(answer), `\"`, `"`), err
	}
}

func newRESPCommit(endpoint string) commitFunc {
	return func(id seqkv.ID, readVersion uint64) (string, error) {
		conn, err := net.Dial("tcp", endpoint)
		if err != nil {
			return "", err
		}
		defer conn.Close()
		fmt.Fprintf(conn, "SEQKV.COMMIT %s READ-VERSION %d READ-KEY %s DELETE %[3]s\r\n", id, readVersion, hotKey)
		return bufio.NewReader(conn).ReadString('\n')
	}
}

// findRefusedID sends losers until one is refused for hotKey.
func findRefusedID(t *testing.T, db *seqkv.DB, commit commitFunc) seqkv.ID {
	for deadline := time.Now().Add(refusalTimeout); ; {
		version := getItem(t, db, hotKey).Version
		if version == 0 {
			continue
		}
		id := db.NewID()
		answer, err := commit(id, version-1)
		require.NoError(t, err)
		if strings.Contains(answer, hotKeyRefusal) {
			require.Contains(t, answer, "OVERLOADED")
			return id
		}
		require.True(t, time.Now().Before(deadline), "no refusal within %s; the last answer is %s", refusalTimeout, answer)
	}
}

func TestOverloadedKeyIsRefusedByNameOnEveryProtocol(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	db := cluster.Open(t)
	stop := overloadKey(t, cluster.Open(t), cluster.Dial(t))
	for name, commit := range map[string]commitFunc{
		"Open": newLibraryCommit(t, db), "Dial": newLibraryCommit(t, cluster.Dial(t)),
		"JSON": newJSONCommit(cluster.Endpoint), "RESP": newRESPCommit(cluster.RESPEndpoint),
	} {
		id := findRefusedID(t, db, commit)
		outcome, err := db.LookupOutcome(t.Context(), id)
		require.NoError(t, err, name)
		require.Nil(t, outcome, name)
		outcome, err = db.GetOutcome(t.Context(), id)
		require.NoError(t, err, name)
		require.Equal(t, seqkv.StatusAborted, outcome.Status, name)
	}
	putValue(t, db, "another key", "value")
	commitCount := stop()
	require.Equal(t, fmt.Sprint(commitCount), string(getItem(t, db, hotKey).Value))

	top, err := db.GetTop(t.Context(), seqkv.TopRequest{Prefix: []byte(hotKey)})
	require.NoError(t, err)
	require.Positive(t, top.Keys[0].RefusalsPerSecond)
	require.Less(t, top.Keys[0].WritesPerSecond, top.Keys[0].ConflictsPerSecond)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := db.GetStatus(t.Context())
		require.NoError(collect, err)
		require.NotEmpty(collect, status.HotKeys)
		require.Positive(collect, status.HotKeys[0].RefusalCount)
		require.True(collect, slices.ContainsFunc(status.Warnings, func(warning string) bool {
			return strings.Contains(warning, "limited by contention") && !strings.Contains(warning, hotKey)
		}))
	}, 10*time.Second, 10*time.Millisecond)
}
