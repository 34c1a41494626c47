package devcluster

import "strings"

// isInitOfVersion5 reports whether err is that of 'seqkv init --backend postgres' in a release whose gateways create
// the schema themselves.
func isInitOfVersion5(err error) bool {
	return strings.Contains(err.Error(), "unknown flag: --backend")
}
