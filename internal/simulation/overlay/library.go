package overlay

import (
	_ "embed"
	"path/filepath"
	"strings"
)

// supportedVersion is the Go release whose source libraryPatches match.
const supportedVersion = "go1.26"

var (
	//go:embed testdata/runtime.go
	runtimeSource string
	//go:embed testdata/maps.go
	mapsSource string
	//go:embed testdata/net.go
	netSource string
	//go:embed testdata/sync.go
	syncSource string
)

func insertAfter(path, anchor, code string) Patch {
	return Patch{path, anchor, anchor + "\n" + code + "\n"}
}

func insertBefore(path, anchor, code string) Patch { return Patch{path, anchor, code + "\n" + anchor} }

// returnInBubble makes the function with signature return result inside the simulation.
func returnInBubble(path, signature, result string) Patch {
	return insertAfter(path, signature+" {", "if getg().bubble != nil { return "+result+" }")
}

var libraryPatches = []Patch{
	// The seeded scheduler.
	insertAfter("runtime/proc.go", "func ready(gp *g, traceskip int, next bool) {", "if deferReady(gp) { return }"),
	insertBefore("runtime/proc.go", "newg := newproc1(fn, gp, pc, false, waitReasonZero)",
		"if gp.bubble != nil { addRunnable(newproc1(fn, gp, pc, true, waitReasonSleep)); return }"),
	insertAfter("runtime/proc.go", "func Gosched() {", "if getg().bubble != nil { yieldSimulated(); return }"),
	insertAfter("runtime/synctest.go", "gopark(synctestidle_c, nil, waitReasonSynctestRun, traceBlockSynctest, 0)",
		"if selectRunnable(bubble) { lock(&bubble.mu); continue }"),
	insertBefore("runtime/synctest.go", "gopark(synctestidle_c, nil, waitReasonSynctestRun, traceBlockSynctest, 0)",
		"dispatchSelected()"),
	// Time passes while a goroutine waits for a mutex whose holder waits for the disk.
	insertAfter("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		`waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,
		waitReasonSyncWaitGroupWait: true, waitReasonChanReceive: true, waitReasonChanSend: true,
		waitReasonSelect: true,`),
	returnInBubble("runtime/sema.go", "func internal_sync_nanotime() int64", "getg().bubble.now"),

	// Preemption before and after critical sections.
	insertAfter("sync/mutex.go", "func (m *Mutex) Lock() {", "countLock(1)"),
	insertAfter("sync/mutex.go", "func (m *Mutex) Unlock() {", "defer countLock(-1)"),
	{"sync/mutex.go", "TryLock() bool {", "TryLock() (isLocked bool) {\ndefer countAttempt(&isLocked)"},
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "countLock(1)"),
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RUnlock() {", "defer countLock(-1)"),
	{"sync/rwmutex.go", "TryRLock() bool {", "TryRLock() (isLocked bool) {\ndefer countAttempt(&isLocked)"},

	// Goroutines and timers belong to the process that created them.
	insertAfter("runtime/runtime2.go", "bubble  *synctestBubble", "process, lockCount int32"),
	insertAfter("runtime/proc.go", "newg.bubble = callergp.bubble",
		"newg.process, newg.lockCount = callergp.process, 0"),
	insertAfter("runtime/time.go", "type timer struct {", "process int32"),
	insertBefore("runtime/time.go", "t.modify(when, period, f, arg, 0)\n\tt.init = true", "t.process = getg().process"),
	insertAfter("runtime/time.go", "gp.bubble = bubble", "gp.process = t.process"),
	insertAfter("runtime/time.go", "next = t.when + t.period*(1+delay/t.period)",
		"if simulation.processes[t.process].isKilled { next = 0 }"),
	insertBefore("runtime/panic.go", "preprintpanics(&p)", "if getg().bubble != nil { simulation.handlePanic(e) }"),
	// Each process has its own wall clock, and all share the monotonic one.
	{"runtime/time.go", "return sec, nsec, 0",
		`wall := bubble.now + simulation.processes[getg().process].clockOffset
		return wall / 1e9, int32(wall % 1e9), bubble.now`},

	// Randomness: hash keys, map seeds, math/rand, the order of select cases and of simultaneous timers.
	insertBefore("runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:])"),
	// The start of a thread would shift the numbers that package variables draw.
	{"runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = bootstrapRand()"},
	returnInBubble("runtime/rand.go", "func rand() uint64", "drawSimulationRandom()"),
	{"runtime/select.go", "cheaprandn(", "drawIndex("},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawSimulationRandom())"},
	// A table cannot split if all its keys have one hash.
	{"internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"},

	// The garbage collector is invisible, and no simulated process configures the shared runtime.
	{"runtime/mgc.go", "if poolcleanup != nil {", "if false {"},
	returnInBubble("runtime/mgc.go", "func GC()", ""),
	returnInBubble("runtime/mgcpacer.go", "func setGCPercent(in int32) (out int32)", "100"),
	returnInBubble("runtime/mgcpacer.go", "func setMemoryLimit(in int64) (out int64)", "1<<63 - 1"),
	returnInBubble("runtime/debug.go", "func GOMAXPROCS(n int) int", "1"),

	insertAfter("net/dial.go",
		"func (d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error) {",
		`if SimulatedNetwork != nil {
			ctx, cancel := d.dialCtx(ctx)
			defer cancel()
			return SimulatedNetwork.Dial(ctx, network, address)
		}`),
	insertAfter("net/dial.go",
		"func (lc *ListenConfig) Listen(ctx context.Context, network, address string) (Listener, error) {",
		"if SimulatedNetwork != nil { return SimulatedNetwork.Listen(network, address) }"),
}

func (o *Overlay) patchLibrary() error {
	mapsDirectory := filepath.Join(o.libraryRoot, "internal/runtime/maps")
	o.files[filepath.Join(o.libraryRoot, "runtime/simulation.go")] = runtimeSource
	o.files[filepath.Join(o.libraryRoot, "net/simulation.go")] = netSource
	o.files[filepath.Join(o.libraryRoot, "sync/simulation.go")] = syncSource
	o.files[filepath.Join(mapsDirectory, "simulation.go")] = mapsSource
	if err := o.visitSources(mapsDirectory, func(path, content string) {
		o.files[path] = strings.ReplaceAll(content, "typ.Hasher(", "hashKey(typ, ")
	}); err != nil {
		return err
	}
	return o.applyPatches(o.libraryRoot, libraryPatches)
}
