package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	// maxCachedSourceBytes bounds the compiled scripts, which take up to 30 times the memory of their source.
	maxCachedSourceBytes = 512 << 10
	// minCachedSourceBytes is the size that a shorter source counts for.
	minCachedSourceBytes = 256
)

// program is a compiled source, or the reason why it has none.
type program struct {
	source   string
	function lua.LFunction
	err      error
	// callCount is the number of calls that were given the program.
	callCount int
}

func newProgram(source string) *program {
	prototype, err := compile(source)
	return &program{source: source, function: lua.LFunction{Proto: prototype}, err: err}
}

func (p *program) getSize() int { return max(len(p.source), minCachedSourceBytes) }

// programCache holds compiled sources. Its content depends only on the order of the calls, and not on their timing.
type programCache struct {
	bySource map[string]*program
	size     int
	// pending receives the result of the compilation in the background. It is nil if there is none.
	pending chan *program
}

// add inserts p. If the cache is full, it first evicts the programs with at most one call, so that a client that sends
// a new source in each call does not evict those of others. It evicts the rest too if that is over half of the cache.
func (c *programCache) add(p *program) {
	if c.size+p.getSize() > maxCachedSourceBytes {
		for source, cached := range c.bySource {
			if cached.callCount <= 1 {
				delete(c.bySource, source)
				c.size -= cached.getSize()
			}
		}
		if c.size > maxCachedSourceBytes/2 {
			c.bySource, c.size = nil, 0
		}
	}
	if c.bySource == nil {
		c.bySource = map[string]*program{}
	}
	c.bySource[p.source], c.size = p, c.size+p.getSize()
}

// loadProgram returns the program of r.call and adds any compilation to r.result. It returns nil if the call is
// interrupted.
func (r *Runtime) loadProgram() *program {
	c, source := &r.programs, r.call.Script.Source
	p := c.bySource[source]
	if p == nil && c.pending != nil && r.call.StepLimit == MaxSteps {
		c.add(<-c.pending)
		p, c.pending = c.bySource[source], nil
	}
	if p == nil {
		steps := getCompileSteps(source)
		if r.call.StepLimit < MaxSteps && steps > r.call.StepLimit {
			return nil
		}
		ownedSource := strings.Clone(source)
		if r.result.StepCount = steps; steps > MaxSteps && r.call.CompilesInBackground {
			pending := make(chan *program, 1)
			go func() { pending <- newProgram(ownedSource) }()
			c.pending = pending
			return nil
		}
		p = newProgram(ownedSource)
		c.add(p)
	}
	p.callCount++
	return p
}
