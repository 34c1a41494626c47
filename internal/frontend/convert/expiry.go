package convert

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

func encodeTTL(ttl time.Duration) *durationpb.Duration {
	if ttl == 0 {
		return nil
	}
	return durationpb.New(ttl)
}

func encodeExpireTime(expireTime int64) *timestamppb.Timestamp {
	if expireTime == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMicro(expireTime))
}

func decodeExpireTime(message *timestamppb.Timestamp) int64 {
	if message == nil {
		return 0
	}
	return message.AsTime().UnixMicro()
}

// checkExpiries refuses a TTL or a deadline that is present but would be converted to none.
func checkExpiries(message *seqkvv1.CommitRequest) error {
	if message.IdempotencyTtl != nil {
		if err := txn.ValidateTTL("idempotency_ttl", message.IdempotencyTtl.AsDuration()); err != nil {
			return err
		}
	}
	for index, mutation := range message.Mutations {
		put := mutation.GetPut()
		if put.GetTtl() != nil {
			if err := txn.ValidateTTL("ttl", put.Ttl.AsDuration()); err != nil {
				return txn.ErrInvalidArgument.Withf("mutations[%d]: %w", index, err)
			}
		}
		deadline := put.GetExpireTime()
		if deadline != nil && (!deadline.IsValid() || decodeExpireTime(deadline) <= 0) {
			return txn.ErrInvalidArgument.Withf("mutations[%d]: expire_time has %d seconds and %d nanoseconds, "+
				"expected a time after 1970 and before the year 10000", index, deadline.Seconds, deadline.Nanos)
		}
	}
	return nil
}
