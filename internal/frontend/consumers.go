package frontend

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/consumer"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// A token may use the consumers whose prefix it may read.

func allowsPrefix(principal *security.Principal, prefix []byte) bool {
	return principal.AllowsRange(txn.PrefixRange(prefix))
}

// allowsKeyOrCheckpoint is Principal.AllowsKey, but also allows the checkpoints of those consumers.
func allowsKeyOrCheckpoint(principal *security.Principal, key []byte) bool {
	if principal.AllowsKey(key) {
		return true
	}
	prefix, isMemberKey := consumer.GetConsumedPrefix(key)
	return isMemberKey && allowsPrefix(principal, prefix)
}

func newConsumerRefusal(name string) error {
	return txn.ErrPermissionDenied.Withf("the prefix of consumer %.80q is not within the prefixes of the token", name)
}

// checkConsumer refuses an existing consumer that principal may not use.
func checkConsumer(ctx context.Context, database Database, principal *security.Principal, name string) error {
	if !principal.IsScoped() {
		return nil
	} else if err := txn.ValidateConsumerName("name", name); err != nil {
		return err
	}
	statuses, err := database.ListConsumers(ctx, name)
	if len(statuses) > 0 && !allowsPrefix(principal, statuses[0].Prefix) {
		return newConsumerRefusal(name)
	}
	return err
}

// CreateConsumer implements Database.
func (s *Session) CreateConsumer(ctx context.Context, config txn.ConsumerConfig) error {
	_, err := runCall(s, MethodCreateConsumer, false, func(database Database, principal *security.Principal) (*struct{}, error) {
		if !allowsPrefix(principal, config.Prefix) {
			return nil, newConsumerRefusal(config.Name)
		}
		return nil, database.CreateConsumer(ctx, config)
	})
	return err
}

// DeleteConsumer implements Database.
func (s *Session) DeleteConsumer(ctx context.Context, name string) error {
	_, err := runCall(s, MethodDeleteConsumer, false, func(database Database, principal *security.Principal) (*struct{}, error) {
		if err := checkConsumer(ctx, database, principal, name); err != nil {
			return nil, err
		}
		return nil, database.DeleteConsumer(ctx, name)
	})
	return err
}

// ListConsumers implements Database. It omits the consumers that the token may not use.
func (s *Session) ListConsumers(ctx context.Context, name string) (statuses []txn.ConsumerStatus, err error) {
	_, err = runCall(s, MethodListConsumers, false, func(database Database, principal *security.Principal) (_ *struct{}, err error) {
		statuses, err = database.ListConsumers(ctx, name)
		statuses = slices.DeleteFunc(statuses, func(status txn.ConsumerStatus) bool { return !allowsPrefix(principal, status.Prefix) })
		return nil, err
	})
	return statuses, err
}

// Consume implements Database.
func (s *Session) Consume(ctx context.Context, request txn.ConsumeRequest) (*txn.ConsumeResponse, error) {
	return runCall(s, MethodConsume, true, func(database Database, principal *security.Principal) (*txn.ConsumeResponse, error) {
		if err := checkConsumer(ctx, database, principal, request.Name); err != nil {
			return nil, err
		}
		response, err := database.Consume(ctx, request)
		// The name may have passed to another consumer since the check.
		if err == nil && len(response.Events) > 0 && !allowsKeyOrCheckpoint(principal, response.Checkpoint.Key) {
			return nil, newConsumerRefusal(request.Name)
		}
		return response, err
	})
}
