package frontend

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/gen/seqkv/v1/seqkvv1connect"
	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// Method is an operation of the network API.
type Method uint8

// Methods. The values are part of the framed protocol.
const (
	MethodRead Method = iota
	MethodScan
	MethodCommit
	MethodGetOutcome
	MethodLookupOutcome
	MethodNewTransactionID
	MethodGetStatus
	MethodCreateSnapshot
	MethodReleaseSnapshot
	MethodGetTop
	MethodCreateConsumer
	MethodDeleteConsumer
	MethodListConsumers
	MethodConsume
	MethodHistory
	MethodScanAsOf
	// MethodCount is the number of methods with one response.
	MethodCount
	// MethodWatch is a stream, which the framed protocol does not carry.
	MethodWatch = MethodCount
)

var (
	requestHistograms = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "seqkv_api_request_seconds", Help: "Duration of network API calls.", Buckets: metrics.LatencyBuckets,
	}, []string{"method"})
	errorCount = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_api_errors_total", Help: "Network API calls that returned an error.",
	}, []string{"method", "reason"})
	// requestSeconds has the histogram of each method, so that a call needs no lookup by name.
	requestSeconds = func() (observers [len(methods)]prometheus.Observer) {
		for method := range observers {
			observers[method] = requestHistograms.WithLabelValues(Method(method).String())
		}
		return observers
	}()
)

var methods = [...]struct {
	name string
	role security.Role
}{
	MethodRead:   {"Read", security.RoleReadOnly},
	MethodScan:   {"Scan", security.RoleReadOnly},
	MethodCommit: {"Commit", security.RoleReadWrite},
	// GetOutcome can abort another client's transaction, so it counts as a write.
	MethodGetOutcome:      {"GetOutcome", security.RoleReadWrite},
	MethodLookupOutcome:   {"LookupOutcome", security.RoleReadOnly},
	MethodWatch:           {"Watch", security.RoleReadOnly},
	MethodCreateSnapshot:  {"CreateSnapshot", security.RoleReadOnly},
	MethodReleaseSnapshot: {"ReleaseSnapshot", security.RoleReadOnly},
	MethodGetStatus:       {"GetStatus", security.RoleMonitor},
	MethodGetTop:          {"GetTop", security.RoleMonitor},
	MethodCreateConsumer:  {"CreateConsumer", security.RoleReadWrite},
	MethodDeleteConsumer:  {"DeleteConsumer", security.RoleReadWrite},
	MethodListConsumers:   {"ListConsumers", security.RoleReadOnly},
	MethodConsume:         {"Consume", security.RoleReadWrite},
	MethodHistory:         {"History", security.RoleReadOnly},
	MethodScanAsOf:        {"ScanAsOf", security.RoleReadOnly},
	// Dial calls NewTransactionID, which reveals only cluster time.
	MethodNewTransactionID: {"NewTransactionID", security.RoleMonitor},
}

// String returns the name of m in seqkv.v1.KVService.
func (m Method) String() string { return methods[m].name }

// GetPriority returns the priority with which a call of m is admitted, before its request is known.
func (m Method) GetPriority() budget.Priority {
	switch m {
	case MethodGetOutcome:
		return budget.PriorityOutcome
	case MethodWatch:
		return budget.PriorityWatch
	default:
		return budget.PriorityCall
	}
}

// GetPath returns the URL path of m in gRPC and HTTP/JSON.
func (m Method) GetPath() string { return "/" + seqkvv1connect.KVServiceName + "/" + m.String() }

// CountError counts a failed call of m, and returns err classified. A Session counts its own errors, so
// a codec calls this only for a request that does not reach one.
func (m Method) CountError(err error) *txn.Error {
	classified := txn.AsError(err)
	errorCount.WithLabelValues(m.String(), classified.Reason).Inc()
	return classified
}
