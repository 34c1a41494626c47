// Package membership is what one store process knows about the cluster: the topology, the links to
// its peers, their reports and health, the leaders and cluster time.
//
// It has the liveness model that all other packages use. A peer is live while it is connected and its
// reports arrive, and suspect for a short time after it left a request unanswered. Readers get an
// immutable View, which the process rebuilds at least once per TickInterval.
package membership
