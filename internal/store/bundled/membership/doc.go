// Package membership is what one store process knows about the cluster: the topology, the links to
// its peers, their reports and health, the leaders and cluster time.
//
// It has the liveness model that all other packages use. A neighbor is live while it is connected and its
// reports arrive. Any other peer is live while a digest says so, unless its link for reads has failed. A
// peer is suspect for a short time after it left a request unanswered. Readers get an immutable View,
// which the process rebuilds at least once per View.GetPollInterval. See docs/internals/membership.md.
package membership
