package seqkv

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/txn"

	"github.com/seqkv/seqkv/internal/overlay"
)

// modelState is a key-value state that runs mutations one at a time.
type modelState map[string]Item

// applyMutation returns false for a failed add.
func (s modelState) applyMutation(mutation Mutation, version uint64) bool {
	key := string(mutation.Key)
	switch mutation.Kind {
	case MutationDelete:
		delete(s, key)
		return true
	case MutationDeleteRange:
		maps.DeleteFunc(s, func(other string, _ Item) bool { return key <= other && other < string(mutation.End) })
		return true
	case MutationAdd:
		number, reason := mutation.EvaluateAdd(s[key].Value, s[key].Exists)
		if reason != txn.FailureNone {
			return false
		}
		mutation.Value = strconv.AppendInt(nil, number, 10)
	}
	s[key] = Item{Key: []byte(key), Value: bytes.Clone(mutation.Value), Version: version, Exists: true}
	return true
}

func (s modelState) listItems(keyRange Range, reverse bool) (items []Item) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if keyRange.Contains([]byte(key)) {
			items = append(items, s[key])
		}
	}
	if reverse {
		slices.Reverse(items)
	}
	return items
}

// modelBackend serves a modelState to one caller, and lets a test script its failures.
type modelBackend struct {
	backend
	state   modelState
	version uint64
	// Each call takes the next element of its script, if there is one, as its result.
	readScript, commitScript, outcomeScript []scriptedResult
	reads                                   []ReadRequest
	scanCount                               int
	commitLatency                           time.Duration
	committedIDs, queriedIDs                []ID
}

type scriptedResult struct {
	status Status
	err    error
}

func newModelDB(pairs ...string) (*DB, *modelBackend) {
	model := &modelBackend{state: modelState{}, version: 7}
	for pair := range slices.Chunk(pairs, 2) {
		model.state.applyMutation(Mutation{Kind: MutationPut, Key: []byte(pair[0]), Value: []byte(pair[1])},
			model.version)
	}
	return &DB{backend: model}, model
}

func takeResult(script *[]scriptedResult) (result scriptedResult) {
	if len(*script) > 0 {
		result, *script = (*script)[0], (*script)[1:]
	}
	return result
}

func (m *modelBackend) NewID() ID { return txn.NewID(1e15) }

func (m *modelBackend) Read(_ context.Context, request ReadRequest) (*ReadResponse, error) {
	request.Keys = slices.Clone(request.Keys)
	m.reads = append(m.reads, request)
	response := &ReadResponse{ReadVersion: m.version}
	for _, key := range request.Keys {
		item := m.state[string(key)]
		item.Key, item.Value = key, bytes.Clone(item.Value)
		response.Entries = append(response.Entries, item)
	}
	return response, takeResult(&m.readScript).err
}

func (m *modelBackend) Scan(_ context.Context, request ScanRequest) (*ScanResponse, error) {
	m.scanCount++
	keyRange, err := request.GetRange()
	if err != nil {
		return nil, err
	}
	page := &ScanResponse{
		ReadResponse: ReadResponse{ReadVersion: m.version, Entries: m.state.listItems(keyRange, request.Reverse)},
		Covered:      keyRange,
	}
	// Like a store, the model reports more rows whenever the page is full.
	if limit := cmp.Or(request.Limit, MaxScanRows); len(page.Entries) >= limit {
		page.Entries = page.Entries[:limit]
		overlay.TruncatePage(page, request.Reverse)
	}
	return page, nil
}

func (m *modelBackend) Commit(_ context.Context, transaction *Transaction) (*Outcome, error) {
	time.Sleep(m.commitLatency)
	if err := transaction.Validate(); err != nil {
		return nil, err
	}
	m.committedIDs = append(m.committedIDs, transaction.ID)
	if result := takeResult(&m.commitScript); result.err != nil {
		return nil, result.err
	} else if result.status != 0 {
		return &Outcome{ID: transaction.ID, Status: result.status, Version: m.version}, nil
	}
	next := maps.Clone(m.state)
	for _, mutation := range transaction.Mutations {
		if !next.applyMutation(mutation, m.version+1) {
			return &Outcome{ID: transaction.ID, Status: StatusConditionFailed}, nil
		}
	}
	m.state, m.version = next, m.version+1
	return &Outcome{ID: transaction.ID, Status: StatusCommitted, Version: m.version}, nil
}

func (m *modelBackend) GetOutcome(_ context.Context, id ID) (*Outcome, error) {
	m.queriedIDs = append(m.queriedIDs, id)
	result := takeResult(&m.outcomeScript)
	if result.status == 0 {
		return nil, cmp.Or(result.err, error(ErrUnavailable))
	}
	return &Outcome{ID: id, Status: result.status, Version: m.version}, nil
}
