package timestamp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	expected := time.Date(2027, 1, 8, 14, 2, 0, 500e6, time.UTC)
	for _, text := range []string{
		"2027-01-08T14:02:00.5Z", "2027-01-08 14:02:00.5Z", "2027-01-08 15:02:00.500000+01:00",
		"2027-01-08 16:02:00.5+02", "2027-01-08T16:02:00.5+0200", "2027-01-08 10:32:00.5-03:30:00",
	} {
		actual, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual.UTC())
	}
	for _, text := range []string{"", "2027-01-08", "2027-01-08 ", "2027-01-08 14:02:00", "2027-01-08_14:02:00Z"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "with a UTC offset")
	}
}
