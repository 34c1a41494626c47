package bench

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

const goldenRecordingPath = "testdata/recording_v1.json"

func TestSavedRecordingStillDecodes(t *testing.T) {
	recording, err := MergeFiles([]string{goldenRecordingPath})
	require.NoError(t, err)
	report := recording.GetReport()
	require.Equal(t, []any{CheckOK, 100.0}, []any{report.Check, report.Rate})
	require.Positive(t, report.P50)
}

func FuzzDecodeRecording(f *testing.F) {
	content, err := os.ReadFile(goldenRecordingPath)
	require.NoError(f, err)
	f.Add(content)
	f.Add([]byte(`{"format":1,"steps":[{"measurement":{"lateness":"AAAA"}}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if recording, err := decodeRecording(content); err == nil {
			require.NotEmpty(t, recording.GetReport().Check)
		}
	})
}
