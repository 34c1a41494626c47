package workload

import (
	"fmt"

	"github.com/seqkv/seqkv"
)

// ScanFunc calls visit for each row whose key starts with prefix, and stops at its first error.
type ScanFunc func(prefix string, visit func(seqkv.Item) error) error

// CheckState checks the keys that the workload with name writes outside its data set, while nothing writes them. An error
// matches ErrWrongAnswer, or is one of scan.
func CheckState(name string, scan ScanFunc) error {
	switch name {
	case Auction, AuctionScript:
		var paid int64
		if err := scan(highestBidKey, func(item seqkv.Item) (err error) {
			paid, _, err = parseBid(item)
			return err
		}); err != nil {
			return err
		}
		return checkSum(scan, -paid, "the balances of the bidders and the refunds", bidderPrefix, refundsKey)
	case Cold:
		return checkSum(scan, 0, "the balances of the players", goldPrefix)
	case Conditions:
		_, err := countValues(scan, statePrefix)
		return err
	case BulkJob:
		rowCount, err := countValues(scan, mailPrefix)
		if err != nil {
			return err
		}
		return checkSum(scan, rowCount, "the counts of the sent mail", mailCountKey)
	default:
		return nil
	}
}

// checkSum requires that the numbers under prefixes add up to expected.
func checkSum(scan ScanFunc, expected int64, subject string, prefixes ...string) error {
	var sum int64
	for _, prefix := range prefixes {
		if err := scan(prefix, func(item seqkv.Item) error {
			number, err := parseNumber(item)
			sum += number
			return err
		}); err != nil {
			return err
		}
	}
	if sum != expected {
		return fmt.Errorf("%w: %s sum to %d, expected %d", ErrWrongAnswer, subject, sum, expected)
	}
	return nil
}

// countValues also checks the checksum of each value.
func countValues(scan ScanFunc, prefix string) (rowCount int64, err error) {
	err = scan(prefix, func(item seqkv.Item) error {
		rowCount++
		_, err := ParseValue(item.Key, item.Value)
		return err
	})
	return rowCount, err
}
