// Package metrics holds the Prometheus registry of a seqkv process.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Registry has every seqkv metric. It is separate from the default registry so that embedding
// the library does not change a game server's own metrics.
var Registry = prometheus.NewRegistry()

// Factory creates metrics in Registry.
var Factory = promauto.With(Registry)

// LatencyBuckets are histogram bounds in seconds, from 100 µs to 6.5 s.
var LatencyBuckets = prometheus.ExponentialBuckets(100e-6, 2, 17)
