package recipes

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/seqkv/seqkv"
)

// historyChange is one change in the output of "seqkv history --json".
type historyChange struct {
	Key, Value  string
	ValueBase64 []byte    `json:"value_base64"`
	ExpireTime  time.Time `json:"expire_time"`
	Deleted     bool
}

func (c historyChange) convertToItem() seqkv.Item {
	item := seqkv.Item{Key: []byte(c.Key), Value: append(c.ValueBase64, c.Value...), Exists: !c.Deleted}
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
}

func planUndo(history io.Reader, exploitVersion uint64) (*undoPlan, error) {
	plan := &undoPlan{versions: map[string]uint64{}, keptItems: map[string]seqkv.Item{}}
	for decoder := json.NewDecoder(history); decoder.More(); {
		var event struct {
			Version uint64
			Changes []historyChange
		}
		if err := decoder.Decode(&event); err != nil {
			return nil, err
		} else if event.Version < exploitVersion {
			continue
		}
		isUndone := event.Version == exploitVersion || slices.ContainsFunc(event.Changes, func(c historyChange) bool {
			_, isAffected := plan.versions[c.Key]
			return isAffected
		})
		for _, change := range event.Changes {
			switch {
			case change.Key == "":
				return nil, fmt.Errorf("version %d deletes a range or has a key that is not UTF-8", event.Version)
			case !isUndone:
				plan.keptItems[change.Key] = change.convertToItem()
			case change.Deleted:
				plan.versions[change.Key] = 0
			default:
				plan.versions[change.Key] = event.Version
			}
		}
	}
	if len(plan.versions) == 0 {
		return nil, fmt.Errorf("history has no transaction with version %d", exploitVersion)
	}
	return plan, nil
}

// UndoExploit undoes the transaction with exploitVersion, and each later one that wrote a key of an undone one. So a
// trade is undone for both partners or for neither. restored has the version before exploitVersion, and history is the
// output of "seqkv history player/ --json". It returns ErrConditionFailed if history lacks a key's last change.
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
		for _, item := range response.Entries {
			if kept, ok := plan.keptItems[string(item.Key)]; ok {
				item = kept
			}
			tx.RequireVersion(item.Key, plan.versions[string(item.Key)])
			if item.Exists {
				tx.Put(item.Key, item.Value, seqkv.WithExpireTime(item.ExpireTime))
			} else {
				tx.Delete(item.Key)
			}
		}
		return nil
	}, seqkv.WithIdempotencyKey(formatKey("undo/%d", exploitVersion)))
	return err
}
