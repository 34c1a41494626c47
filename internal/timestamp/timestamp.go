// Package timestamp parses the times that users supply.
package timestamp

import (
	"fmt"
	"time"
)

// Parse accepts RFC 3339, also with a space between the date and the time, as section 5.6 allows, and with the offsets
// +02, +0200 and +02:00:00, as PostgreSQL writes them.
func Parse(text string) (time.Time, error) {
	for _, layout := range []string{"2006-01-02T15:04:05", time.DateTime} {
		for _, offsetLayout := range []string{"Z07:00", "Z07", "Z0700", "Z07:00:00"} {
			if parsed, err := time.Parse(layout+offsetLayout, text); err == nil {
				return parsed, nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("%.64q is not a date and time with a UTC offset, such as 2027-01-08T14:02:00Z", text)
}
