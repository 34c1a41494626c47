package proxy

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"
)

// ProcessArgument is the first argument with which a program must call ServeProcess.
const ProcessArgument = "test-proxy"

// Process is a Network in a process of its own, so that no backlog of goroutines in a test delays it. It is not safe
// for concurrent use.
type Process struct {
	command  *exec.Cmd
	input    io.Closer
	requests *json.Encoder
	replies  *json.Decoder
}

// request has the argument of StallLinks, or those of Listen.
type request struct {
	StallDuration time.Duration
	Name, Target  string
}

// ServeProcess serves the requests of a Process until standard input ends.
func ServeProcess() error {
	network := NewNetwork()
	defer network.Close()
	for requests := json.NewDecoder(os.Stdin); ; {
		var next request
		if err := requests.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if next.StallDuration > 0 {
			time.AfterFunc(next.StallDuration, network.AddRule(Rule{Matches: func(Link) bool { return true }}))
			continue
		}
		address, err := network.Listen(next.Name, next.Target)
		if err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(address)); err != nil {
			return err
		}
	}
}

// StartProcess starts binary with ProcessArgument. It ends with Close, or with this process.
func StartProcess(binary string) (*Process, error) {
	command := exec.Command(binary, ProcessArgument)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	return &Process{command, input, json.NewEncoder(input), json.NewDecoder(output)}, nil
}

// Listen is Network.Listen.
func (p *Process) Listen(name, target string) (address string, err error) {
	if err = p.requests.Encode(request{Name: name, Target: target}); err == nil {
		err = p.replies.Decode(&address)
	}
	return address, err
}

// StallLinks begins to hold every link. The other process ends that after duration, whatever delays this one.
func (p *Process) StallLinks(duration time.Duration) error {
	return p.requests.Encode(request{StallDuration: duration})
}

// Close closes every listener and connection.
func (p *Process) Close() {
	_ = p.input.Close()
	_ = p.command.Wait()
}
