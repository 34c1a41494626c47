package txn

import (
	"context"
	"regexp"
	"time"
)

// Limits of consumers.
const (
	MaxConsumers = 1024
	// MaxConsumerMembers is also the number of partitions into which the keys of a consumer are divided.
	MaxConsumerMembers = 64
	// MaxConsumerPrefixBytes leaves room for two names in the key of a member.
	MaxConsumerPrefixBytes = 512

	DefaultConsumeChanges = 1000
	MaxConsumeChanges     = 100_000

	DefaultConsumerLease = 10 * time.Second
	MinConsumerLease     = 3 * time.Second
	MaxConsumerLease     = time.Hour
)

// ConsumerConfig defines a named consumer.
type ConsumerConfig struct {
	// Name has 1 to 64 letters, digits, dots, dashes and underscores.
	Name string
	// Prefix selects the keys. It is empty for all.
	Prefix []byte
	// AfterVersion, if HasAfterVersion is set, is the first position. Otherwise that is the current version.
	AfterVersion    uint64
	HasAfterVersion bool
	// PreviousValues makes the changes carry Change.Previous.
	PreviousValues bool
}

// ConsumeRequest asks for the changes that follow the stored position of one member of a consumer.
type ConsumeRequest struct {
	Name string
	// Member identifies the caller among those that share the consumer. It has the form of a name.
	Member string
	// MaxChanges limits the changes of the response. Zero means DefaultConsumeChanges.
	MaxChanges int
	// Lease is the time without a call after which other members take over. Zero means DefaultConsumerLease.
	Lease time.Duration
	// Leave gives the keys of the member to the others, and returns no changes.
	Leave bool
}

// ConsumeResponse has a Checkpoint if it has Events.
type ConsumeResponse struct {
	// Events have only the changes of the member's keys, and no progress marks.
	Events     []*Event
	Checkpoint Checkpoint
}

// Checkpoint moves the position of a member past the events of one response. A transaction commits it by requiring
// that Key has Version, and putting Value. That condition fails if the events have been committed, or have passed to
// another member.
type Checkpoint struct {
	Key, Value []byte
	Version    uint64
}

// ConsumerStatus describes a consumer.
type ConsumerStatus struct {
	Name           string
	Prefix         []byte
	PreviousValues bool
	// Version is the last one through which the changes of all keys are committed.
	Version uint64
	// LagVersions is the number of later commits in the cluster, and Lag the age of Version. Both are zero while all
	// members wait for changes.
	LagVersions uint64
	Lag         time.Duration
	// Members are those whose lease has not ended.
	Members []string
}

var consumerNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// ValidateConsumerName checks the name of a consumer or a member. field is for the error.
func ValidateConsumerName(field, name string) error {
	if !consumerNamePattern.MatchString(name) {
		return ErrInvalidArgument.Withf("%s is %.80q, expected 1 to 64 letters, digits, dots, dashes and underscores",
			field, name)
	}
	return nil
}

// Validate returns ErrInvalidArgument unless c is well formed.
func (c *ConsumerConfig) Validate() error {
	if err := ValidateConsumerName("name", c.Name); err != nil {
		return err
	}
	return checkLength("prefix", c.Prefix, MaxConsumerPrefixBytes)
}

// Validate returns ErrInvalidArgument unless r is well formed.
func (r *ConsumeRequest) Validate() error {
	if r.MaxChanges < 0 || r.MaxChanges > MaxConsumeChanges {
		return ErrInvalidArgument.Withf("max_changes is %d, expected 0 to %d", r.MaxChanges, MaxConsumeChanges)
	}
	if r.Lease != 0 && (r.Lease < MinConsumerLease || r.Lease > MaxConsumerLease) {
		return ErrInvalidArgument.Withf("lease is %s, expected %s to %s", r.Lease, MinConsumerLease, MaxConsumerLease)
	}
	if err := ValidateConsumerName("name", r.Name); err != nil {
		return err
	}
	return ValidateConsumerName("member", r.Member)
}

type consumerCallIDKey struct{}

// WithConsumerCallID returns the context for a CreateConsumer or a DeleteConsumer that its caller may repeat. The call
// commits only with id, and decides it before it succeeds, so a delayed repetition has no effect. It returns ErrIDReused
// if it needs another ID.
func WithConsumerCallID(ctx context.Context, id ID) context.Context {
	return context.WithValue(ctx, consumerCallIDKey{}, id)
}

// GetConsumerCallID returns the id of WithConsumerCallID, or the zero ID.
func GetConsumerCallID(ctx context.Context) ID {
	id, _ := ctx.Value(consumerCallIDKey{}).(ID)
	return id
}
