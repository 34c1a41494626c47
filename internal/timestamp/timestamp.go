// Package timestamp parses the times that users supply.
package timestamp

import (
	"fmt"
	"time"
)

// Parse accepts RFC 3339, also with a space between the date and the time, as section 5.6 allows.
func Parse(text string) (time.Time, error) {
	layout := time.RFC3339
	if len(text) > len(time.DateOnly) && text[len(time.DateOnly)] == ' ' {
		layout = time.DateTime + "Z07:00"
	}
	parsed, err := time.Parse(layout, text)
	if err != nil {
		return parsed, fmt.Errorf("%.64q is not a date and time with a UTC offset, such as 2027-01-08T14:02:00Z", text)
	}
	return parsed, nil
}
