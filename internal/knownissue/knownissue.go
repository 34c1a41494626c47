// Package knownissue marks the tests of docs/known-issues.md as expected to fail.
package knownissue

import (
	"os"
	"testing"
)

// strictVariable is the environment variable that turns expected failures into failures.
const strictVariable = "SEQKV_FAIL_KNOWN_ISSUES"

// ExpectFailure records the result of a test that has run the case of the known issue with the given id.
// symptom describes that violation, or is nil if the promise held. The test must report every other error
// as usual. An unexpected pass is logged and does not fail the test, because some issues are intermittent.
func ExpectFailure(t testing.TB, id string, symptom error) {
	t.Helper()
	switch {
	case symptom == nil:
		t.Logf("UNEXPECTED PASS of known issue %s", id)
	case os.Getenv(strictVariable) != "":
		t.Errorf("known issue %s: %v", id, symptom)
	default:
		t.Logf("EXPECTED FAILURE of known issue %s: %v", id, symptom)
	}
}
