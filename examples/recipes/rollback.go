package recipes

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seqkv/seqkv"
)

var (
	// rankingPattern matches the keys of the leaderboard, which follow from those that scorePattern matches.
	rankingPattern = regexp.MustCompile(`^rank(-count)?/`)
	scorePattern   = regexp.MustCompile(`^player/([^/]+)/rank$`)
	// idempotencyPattern matches the idempotency keys. They stay, so that a late retry cannot repeat an undone trade.
	idempotencyPattern = regexp.MustCompile(`^trade/`)
)

// historyChange is one change in the output of "seqkv history --json".
type historyChange struct {
	Key, Value, Start, End string
	KeyBase64              []byte    `json:"key_base64"`
	ValueBase64            []byte    `json:"value_base64"`
	StartBase64            []byte    `json:"start_base64"`
	EndBase64              []byte    `json:"end_base64"`
	ExpireTime             time.Time `json:"expire_time"`
	Deleted                bool
}

func (c historyChange) convertToItem() seqkv.Item {
	item := seqkv.Item{Key: append(c.KeyBase64, c.Key...), Value: append(c.ValueBase64, c.Value...), Exists: !c.Deleted}
	if !c.ExpireTime.IsZero() {
		item.ExpireTime = c.ExpireTime.UnixMicro()
	}
	return item
}

// undoPlan describes the keys that the exploit and its dependent transactions wrote.
type undoPlan struct {
	// versions has the current version of each such key, which is 0 if it is absent.
	versions map[string]uint64
	// keptItems has the last write of each key by a transaction that is after the exploit and is not undone.
	keptItems map[string]seqkv.Item
	// lastVersion is the end of the history.
	lastVersion uint64
}

func planUndo(history io.Reader, exploitVersion uint64) (*undoPlan, error) {
	plan := &undoPlan{versions: map[string]uint64{}, keptItems: map[string]seqkv.Item{}}
	var deletedRanges []seqkv.Range
	for decoder := json.NewDecoder(history); decoder.More(); {
		var event struct {
			Version       uint64
			TransactionID string `json:"transaction_id"`
			Changes       []historyChange
		}
		if err := decoder.Decode(&event); err != nil {
			return nil, err
		} else if event.Version < exploitVersion {
			continue
		}
		plan.lastVersion = event.Version
		isUndone := event.Version == exploitVersion || slices.ContainsFunc(event.Changes, func(c historyChange) bool {
			_, isAffected := plan.versions[string(c.convertToItem().Key)]
			return isAffected
		})
		for _, change := range event.Changes {
			item := change.convertToItem()
			key := string(item.Key)
			if event.TransactionID == "" {
				// Keys that expire together do not depend on each other.
				_, isUndone = plan.versions[key]
			}
			switch {
			case key == "" && isUndone:
				return nil, fmt.Errorf("version %d deletes a range, which cannot be undone", event.Version)
			case isUndone && strings.HasPrefix(key, "undo/") && key != fmt.Sprint("undo/", exploitVersion):
				return nil, fmt.Errorf("version %d is the undo of another exploit, which would take effect again", event.Version)
			case key == "":
				deletedRanges = append(deletedRanges, seqkv.Range{
					Start: append(change.StartBase64, change.Start...), End: append(change.EndBase64, change.End...),
				})
			case rankingPattern.MatchString(key), idempotencyPattern.MatchString(key):
			case !isUndone:
				plan.keptItems[key] = item
			case change.Deleted:
				plan.versions[key] = 0
			default:
				plan.versions[key] = event.Version
			}
		}
	}
	if len(plan.versions) == 0 {
		return nil, fmt.Errorf("history has no transaction with version %d", exploitVersion)
	}
	for key := range plan.versions {
		if slices.ContainsFunc(deletedRanges, func(deleted seqkv.Range) bool { return deleted.Contains([]byte(key)) }) {
			return nil, fmt.Errorf("key %q is in a range that was deleted after the exploit", key)
		}
	}
	return plan, nil
}

// requireUnchanged makes tx fail if a key of p was written after the history. An absent key has no version to show
// that, so tx reads it, and a watch covers the versions up to that read.
func (p *undoPlan) requireUnchanged(ctx context.Context, live *seqkv.DB, tx *seqkv.Txn) error {
	var absentKeys [][]byte
	for _, key := range slices.Sorted(maps.Keys(p.versions)) {
		if p.versions[key] == 0 {
			absentKeys = append(absentKeys, []byte(key))
		} else {
			tx.RequireVersion([]byte(key), p.versions[key])
		}
	}
	if len(absentKeys) == 0 {
		return nil
	}
	if _, err := tx.GetMany(ctx, absentKeys); err != nil {
		return err
	}
	watcher, err := live.Watch(ctx, seqkv.WatchRequest{
		Start: absentKeys[0], End: formatKey("%s\x00", absentKeys[len(absentKeys)-1]),
		AfterVersion: p.lastVersion, HasAfterVersion: true,
	})
	if err != nil {
		return err
	}
	defer watcher.Close()
	for readVersion, _ := tx.ReadVersion(); p.lastVersion < readVersion; {
		event, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		for _, change := range event.Changes {
			if _, isAffected := p.versions[string(change.Key)]; isAffected && change.Kind == seqkv.MutationPut {
				// The key has a later version or none.
				tx.RequireVersion(change.Key, p.lastVersion)
				return nil
			}
		}
		p.lastVersion = event.Version
	}
	return nil
}

// writeItem gives a key the state in item.
func writeItem(ctx context.Context, tx *seqkv.Txn, item seqkv.Item) error {
	if match := scorePattern.FindSubmatch(item.Key); match != nil {
		if err := removeScore(ctx, tx, string(match[1])); err != nil {
			return err
		}
		if item.Exists {
			sortKey, err := strconv.ParseUint(string(item.Value), 16, 32)
			addScore(tx, string(match[1]), math.MaxUint32-uint32(sortKey))
			return err
		}
	}
	if item.Exists {
		tx.Put(item.Key, item.Value, seqkv.WithExpireTime(item.ExpireTime))
	} else {
		tx.Delete(item.Key)
	}
	return nil
}

// UndoExploit undoes the transaction with exploitVersion, and each later one that wrote a key of an undone one. So a
// trade is undone for both partners or for neither. restored has the version before exploitVersion, and history is the
// output of "seqkv history --json" for all keys. It returns ErrConditionFailed if history lacks a key's last change.
func UndoExploit(ctx context.Context, live, restored *seqkv.DB, history io.Reader, exploitVersion uint64) error {
	plan, err := planUndo(history, exploitVersion)
	if err != nil {
		return err
	}
	var request seqkv.ReadRequest
	for key := range plan.versions {
		request.Keys = append(request.Keys, []byte(key))
	}
	response, err := restored.Read(ctx, request)
	if err != nil {
		return err
	}
	_, err = live.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		if err := plan.requireUnchanged(ctx, live, tx); err != nil {
			return err
		}
		for _, item := range response.Entries {
			if kept, ok := plan.keptItems[string(item.Key)]; ok {
				item = kept
			}
			if err := writeItem(ctx, tx, item); err != nil {
				return err
			}
		}
		return nil
	}, seqkv.WithIdempotencyKey(formatKey("undo/%d", exploitVersion)))
	return err
}
