//go:build unix

package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

func TestKnownIssueErasedValueRemainsInScriptResult(t *testing.T) {
	t.Parallel()
	const key = erasedPrefix + "email"
	e := &erasureTest{T: t, marker: rand.Text(), cluster: startCluster(t, harness.Options{})}
	e.db = e.cluster.Clients[0].DB
	e.put(key, e.marker)
	committed, err := e.db.RunScript(t.Context(), seqkv.Script{Source: "return seqkv.get(KEYS[1])", Keys: [][]byte{[]byte(key)}})
	require.NoError(t, err)
	require.NoError(t, e.runErase())
	require.False(t, read(t, e.cluster.Clients[0], key).Items[0].Exists)

	outcome, err := e.db.GetOutcome(t.Context(), committed.ID)
	require.NoError(t, err)
	var symptom error
	if outcome.Script != nil && bytes.Contains(outcome.Script.Result, []byte(e.marker)) {
		symptom = fmt.Errorf("the outcome of %s has the value of %q after its erasure", committed.ID, key)
	}
	knownissue.ExpectFailure(t, "ErasedValueRemainsInScriptResult", symptom)
}
