// Package admin serves the health, metrics and profiling endpoints of a process.
package admin

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

const maxConcurrentScrapes = 8

// RegisterHealth adds /healthz and /readyz to mux. Neither needs a token.
func RegisterHealth(mux *http.ServeMux, checkReady func() error) {
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, "ok")
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
}

// NewHandler returns the handler of the admin listener. If policy has tokens, /metrics needs a
// monitor token and /debug/pprof/ an admin token.
func NewHandler(policy security.Policy, checkReady func() error, enablePprof bool) http.Handler {
	mux := http.NewServeMux()
	RegisterHealth(mux, checkReady)
	handle := func(pattern string, role security.Role, handler http.HandlerFunc) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := policy.Authorize(request.Header, role); err != nil {
				security.WriteRefusal(writer, err)
				return
			}
			handler(writer, request)
		})
	}
	processMetrics := prometheus.NewRegistry()
	processMetrics.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	handle("GET /metrics", security.RoleMonitor, promhttp.HandlerFor(
		prometheus.Gatherers{metrics.Registry, processMetrics},
		promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}).ServeHTTP)
	if enablePprof {
		// pprof.Cmdline is left out because a command line can contain a database password.
		handle("GET /debug/pprof/", security.RoleAdmin, pprof.Index)
		handle("GET /debug/pprof/profile", security.RoleAdmin, pprof.Profile)
		handle("GET /debug/pprof/trace", security.RoleAdmin, pprof.Trace)
	}
	return &limitedHandler{mux: mux, budget: budget.New(budget.UnauthenticatedBytes)}
}

// limitedHandler bounds the memory of the calls in progress, which are few unless a client does not read.
type limitedHandler struct {
	mux    *http.ServeMux
	budget *budget.Budget
}

func (h *limitedHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.budget.ServeUnauthenticated(writer, request, h.mux)
}

// WriteRefusal implements security.RefusalWriter.
func (h *limitedHandler) WriteRefusal(writer http.ResponseWriter, request *http.Request, err *txn.Error) {
	refuse := func(writer http.ResponseWriter, _ *http.Request) { security.WriteRefusal(writer, err) }
	h.budget.ServeUnauthenticated(writer, request, http.HandlerFunc(refuse))
}
