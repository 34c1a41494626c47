//go:build !unix

package platform

// GetOpenFileLimit returns 0, which means that the limit is unknown.
func GetOpenFileLimit() int { return 0 }
