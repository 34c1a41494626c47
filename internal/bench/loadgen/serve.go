package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime/pprof"
)

// protocolVersion identifies the control messages and the ledger layout.
const protocolVersion = 1

// File descriptors that a worker inherits.
const (
	controlDescriptor = 3 + iota
	ledgerDescriptor
)

// openRequest is the first message to a worker. Every message is JSON and gets one Reply.
type openRequest struct {
	ProtocolVersion int             `json:"protocol_version"`
	Name            string          `json:"name"`
	Seed            uint64          `json:"seed"`
	Config          json.RawMessage `json:"config"`
}

// Request is a later message to a worker. The worker acts on each field that is set.
type Request struct {
	Schedule *Schedule `json:"schedule,omitempty"`
	// Parameters are passed to a Target with a method SetParameters([]byte) error.
	Parameters json.RawMessage `json:"parameters,omitempty"`
	// StartProfile is the path of a CPU profile to write until StopProfile.
	StartProfile string `json:"start_profile,omitempty"`
	StopProfile  bool   `json:"stop_profile,omitempty"`
	// HeapProfile is the path of an allocation profile to write.
	HeapProfile string `json:"heap_profile,omitempty"`
	// IsBusy starts or ends other work that takes all the CPU of a Target with a method SetBusy(bool).
	IsBusy *bool `json:"is_busy,omitempty"`
	// Report asks for Reply.Counters and Reply.Errors.
	Report bool `json:"report,omitempty"`
}

// Reply is a worker's answer.
type Reply struct {
	Error string `json:"error,omitempty"`
	// Counters are the target's metrics.
	Counters map[string]float64 `json:"counters,omitempty"`
	// Errors has, by State name, the first failure since the previous report.
	Errors map[string]string `json:"errors,omitempty"`
}

// Target is a worker's connection to the system under test.
type Target interface {
	// NewExecutor may be called concurrently. The Executor owns random.
	NewExecutor(random *rand.Rand) Executor
	GetCounters() map[string]float64
	Close() error
}

// OpenFunc connects the worker with the given name. config is Worker.Config as JSON.
type OpenFunc func(ctx context.Context, name string, config []byte) (Target, error)

// ServeWorker is the main function of a process that a WorkerPool started. When ctx ends or the
// coordinator disconnects, it finishes the transactions in flight and closes the target.
func ServeWorker(ctx context.Context, open OpenFunc) error {
	controlFile := os.NewFile(controlDescriptor, "control")
	control, err := net.FileConn(controlFile)
	if err != nil {
		return fmt.Errorf("a worker must be started by its coordinator: %w", err)
	}
	_ = controlFile.Close()
	defer control.Close()
	stop := context.AfterFunc(ctx, func() { _ = control.(*net.UnixConn).CloseRead() })
	defer stop()
	decoder, encoder := json.NewDecoder(control), json.NewEncoder(control)

	var request openRequest
	if err := decoder.Decode(&request); err != nil {
		return fmt.Errorf("read the first control message: %w", err)
	}
	server, err := openWorkerServer(ctx, &request, open)
	if err != nil {
		return errors.Join(err, encoder.Encode(Reply{Error: err.Error()}))
	}
	for reply := (Reply{}); encoder.Encode(reply) == nil; {
		var request Request
		if decoder.Decode(&request) != nil {
			break
		}
		reply = server.handle(&request)
	}
	server.generator.stop()
	err = server.target.Close()
	// The final report keeps the counters of a worker that is restarted.
	_ = encoder.Encode(server.handle(&Request{Report: true, StopProfile: true}))
	return err
}

type workerServer struct {
	target      Target
	generator   *generator
	profileFile *os.File
}

func openWorkerServer(ctx context.Context, request *openRequest, open OpenFunc) (*workerServer, error) {
	if request.ProtocolVersion != protocolVersion {
		return nil, fmt.Errorf("worker protocol version is %d, expected %d", request.ProtocolVersion, protocolVersion)
	}
	file := os.NewFile(ledgerDescriptor, "ledger")
	defer file.Close()
	ledger, err := mapLedger(file)
	if err != nil {
		return nil, err
	}
	target, err := open(ctx, request.Name, request.Config)
	if err != nil {
		return nil, err
	}
	generator, err := startGenerator(ledger, request.Seed, target.NewExecutor)
	if err != nil {
		return nil, errors.Join(err, target.Close())
	}
	return &workerServer{target: target, generator: generator}, nil
}

func (s *workerServer) handle(request *Request) Reply {
	var reply Reply
	if target, ok := s.target.(interface{ SetParameters([]byte) error }); ok && request.Parameters != nil {
		if err := target.SetParameters(request.Parameters); err != nil {
			return Reply{Error: err.Error()}
		}
	}
	if request.Schedule != nil {
		s.generator.setSchedule(*request.Schedule)
	}
	if target, ok := s.target.(interface{ SetBusy(bool) }); ok && request.IsBusy != nil {
		target.SetBusy(*request.IsBusy)
	}
	if request.Report {
		reply.Counters, reply.Errors = s.target.GetCounters(), s.generator.takeErrors()
	}
	if err := s.updateProfiles(request); err != nil {
		reply.Error = err.Error()
	}
	return reply
}

func (s *workerServer) updateProfiles(request *Request) (err error) {
	if request.StopProfile && s.profileFile != nil {
		pprof.StopCPUProfile()
		err = s.profileFile.Close()
		s.profileFile = nil
	}
	if request.HeapProfile != "" && err == nil {
		var file *os.File
		if file, err = os.Create(request.HeapProfile); err == nil {
			err = errors.Join(pprof.Lookup("allocs").WriteTo(file, 0), file.Close())
		}
	}
	if request.StartProfile != "" && err == nil {
		if s.profileFile, err = os.Create(request.StartProfile); err == nil {
			err = pprof.StartCPUProfile(s.profileFile)
		}
	}
	return err
}
