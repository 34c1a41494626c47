package resolver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/txn"
)

// One client sends a new source of 4 KiB each millisecond. Another calls a short script that is not compiled yet.
func TestKnownIssueNewSourcesExhaustScriptShare(t *testing.T) {
	const maxWait = 100 * time.Millisecond
	d, sourceCount := newScriptDriver(t), 0
	runLoadedBatch := func(entries ...txn.Entry) {
		sourceCount++
		d.runBatch(append(entries, d.encodeScript(fmt.Sprintf("return %4000d", sourceCount)))...)
	}
	encodeCall := func(expression string) txn.Entry {
		return d.encodeScript(fmt.Sprintf("return %200s", expression), "other/key")
	}
	control := encodeCall("#KEYS")
	d.runBatch(control)
	for range maxWait / time.Millisecond {
		d.runBatch()
	}
	d.requireResult(control, "1")

	for range 1500 {
		runLoadedBatch()
	}
	call, start := encodeCall("seqkv.get_version(KEYS[1])"), d.now
	for runLoadedBatch(call); d.outcomes[call.ID()] == nil && d.now-start < 5*time.Second; {
		runLoadedBatch()
	}
	outcome := d.outcomes[call.ID()]
	require.NotNil(t, outcome, "the call has no outcome")
	var symptom error
	if wait := d.now - start; outcome.Status != txn.StatusCommitted || wait > maxWait {
		symptom = fmt.Errorf("the first call of another script got %s after %s, expected a commit within %s",
			outcome.Status, wait, maxWait)
	}
	knownissue.ExpectFailure(t, "NewSourcesExhaustScriptShare", symptom)
}
