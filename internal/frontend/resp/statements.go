package resp

import (
	"strconv"

	"github.com/seqkv/seqkv/internal/txn"
)

// statementParser consumes the arguments of a SEQKV command. After the first error, which it keeps,
// no arguments remain.
type statementParser struct {
	arguments [][]byte
	// name is the statement that is being parsed.
	name []byte
	err  error
	// snapshotID and continueKey are the arguments of SNAPSHOT and CONTINUE.
	snapshotID  string
	continueKey []byte
	isKeysOnly  bool
}

func (p *statementParser) fail(format string, arguments ...any) {
	if p.err == nil {
		p.arguments, p.err = nil, txn.ErrInvalidArgument.Withf(format, arguments...)
	}
}

func (p *statementParser) takeBytes() []byte {
	if len(p.arguments) == 0 {
		p.fail("%q has too few arguments", p.name)
		return nil
	}
	argument := p.arguments[0]
	p.arguments = p.arguments[1:]
	return argument
}

func (p *statementParser) takeInteger() int64 {
	argument := p.takeBytes()
	number, err := strconv.ParseInt(string(argument), 10, 64)
	if err != nil {
		p.fail("argument of %q is %.64q, expected a decimal int64", p.name, argument)
	}
	return number
}

func (p *statementParser) takeUnsigned() uint64 {
	number := p.takeInteger()
	if number < 0 {
		p.fail("argument of %q is %d, expected at least 0", p.name, number)
		return 0
	}
	return uint64(number)
}

// takeList consumes a count and that many arguments.
func (p *statementParser) takeList() [][]byte {
	count := p.takeUnsigned()
	if count > uint64(len(p.arguments)) {
		p.fail("%q has too few arguments", p.name)
		return nil
	}
	list := p.arguments[:count:count]
	p.arguments = p.arguments[count:]
	return list
}

// getLastMutation returns the mutation that an option modifies.
func (p *statementParser) getLastMutation(transaction *txn.Transaction, kind txn.MutationKind) *txn.Mutation {
	if count := len(transaction.Mutations); count > 0 && transaction.Mutations[count-1].Kind == kind {
		return &transaction.Mutations[count-1]
	}
	p.fail("option %q does not apply to the preceding mutation", p.name)
	return &txn.Mutation{}
}

// parseStatements adds the remaining arguments to transaction. If scan is not nil, they can also
// be its options.
func (p *statementParser) parseStatements(transaction *txn.Transaction, scan *txn.ScanRequest) error {
	addMutation := func(mutation txn.Mutation) {
		if transaction.Mutations == nil {
			transaction.Mutations = make([]txn.Mutation, 0, p.estimateCount(3))
		}
		transaction.Mutations = append(transaction.Mutations, mutation)
	}
	addCondition := func(condition txn.Condition) { transaction.Conditions = append(transaction.Conditions, condition) }
	for len(p.arguments) > 0 {
		var upperName keyword
		p.name = p.takeBytes()
		switch name := upperName.ConvertToUpper(p.name); string(name) {
		case "READ-KEY":
			if transaction.ReadKeys == nil {
				transaction.ReadKeys = make([][]byte, 0, p.estimateCount(2))
			}
			transaction.ReadKeys = append(transaction.ReadKeys, p.takeBytes())
		case "READ-RANGE":
			transaction.ReadRanges = append(transaction.ReadRanges, txn.Range{Start: p.takeBytes(), End: p.takeBytes()})
		case "READ-VERSION":
			p.checkFirstUse(transaction.HasReadVersion)
			transaction.ReadVersion, transaction.HasReadVersion = p.takeUnsigned(), true
		case "SNAPSHOT":
			p.takeSnapshot(transaction)
		case "KEYS-ONLY":
			p.isKeysOnly = true
		case "IDEMPOTENCY-KEY":
			p.checkFirstUse(transaction.IdempotencyKey != nil)
			transaction.IdempotencyKey = p.takeBytes()
			if err := txn.ValidateIdempotencyKey(transaction.IdempotencyKey); err != nil {
				p.fail("%w", err)
			}
		case "REQUIRE-VERSION":
			addCondition(txn.Condition{Kind: txn.ConditionVersion, Key: p.takeBytes(), Version: p.takeUnsigned()})
		case "REQUIRE-EXISTS":
			addCondition(txn.Condition{Kind: txn.ConditionExists, Key: p.takeBytes()})
		case "REQUIRE-ABSENT":
			addCondition(txn.Condition{Kind: txn.ConditionAbsent, Key: p.takeBytes()})
		case "REQUIRE-VALUE":
			addCondition(txn.Condition{Kind: txn.ConditionValue, Key: p.takeBytes(), Value: p.takeBytes()})
		case "PUT":
			addMutation(txn.Mutation{Kind: txn.MutationPut, Key: p.takeBytes(), Value: p.takeBytes()})
		case "TTL":
			p.getLastMutation(transaction, txn.MutationPut).TTL = p.takeTTL()
		case "EXPIRE-TIME":
			p.getLastMutation(transaction, txn.MutationPut).ExpireTime = int64(p.takeUnsigned())
		case "IDEMPOTENCY-TTL":
			p.checkFirstUse(transaction.IdempotencyTTL != 0)
			transaction.IdempotencyTTL = p.takeTTL()
		case "LABEL":
			p.checkFirstUse(transaction.Label != "")
			transaction.Label = string(p.takeBytes())
		case "DELETE":
			addMutation(txn.Mutation{Kind: txn.MutationDelete, Key: p.takeBytes()})
		case "DELETE-RANGE":
			addMutation(txn.Mutation{Kind: txn.MutationDeleteRange, Key: p.takeBytes(), End: p.takeBytes()})
		case "ADD":
			addMutation(txn.Mutation{Kind: txn.MutationAdd, Key: p.takeBytes(), Delta: p.takeInteger()})
		case "SCRIPT":
			p.checkFirstUse(transaction.Script != nil)
			transaction.Script = &txn.Script{Source: string(p.takeBytes()), Keys: p.takeList(), Arguments: p.takeList()}
		case "MIN":
			add := p.getLastMutation(transaction, txn.MutationAdd)
			add.Min, add.HasMin = p.takeInteger(), true
		case "MAX":
			add := p.getLastMutation(transaction, txn.MutationAdd)
			add.Max, add.HasMax = p.takeInteger(), true
		case "CLAMP":
			p.getLastMutation(transaction, txn.MutationAdd).Clamp = true
		default:
			if scan == nil || !p.parseScanOption(name, scan) {
				p.fail("unknown statement %.64q", p.name)
			}
		}
		// A statement takes more memory than its text, so the limit is checked before the end.
		if len(transaction.Mutations)+len(transaction.Conditions)+len(transaction.ReadRanges) > txn.MaxOperations {
			p.fail("transaction exceeds the limit of %d operations", txn.MaxOperations)
		}
	}
	if p.isKeysOnly && (len(transaction.Mutations) > 0 || transaction.IdempotencyKey != nil) {
		p.fail("KEYS-ONLY cannot be combined with mutations or IDEMPOTENCY-KEY")
	}
	return p.err
}

// estimateCount returns a capacity for statements that have argumentCount arguments each.
func (p *statementParser) estimateCount(argumentCount int) int {
	return min(len(p.arguments)/argumentCount+1, maxInitialArguments)
}

func (p *statementParser) checkFirstUse(isSet bool) {
	if isSet {
		p.fail("%q may appear only once", p.name)
	}
}

func (p *statementParser) parseScanOption(name []byte, scan *txn.ScanRequest) bool {
	switch string(name) {
	case "PREFIX":
		scan.Prefix = p.takeBytes()
	case "RANGE":
		scan.Start, scan.End = p.takeBytes(), p.takeBytes()
	case "LIMIT":
		scan.Limit = int(p.takeInteger())
	case "REVERSE":
		scan.Reverse = true
	case "CONTINUE":
		p.continueKey = p.takeBytes()
	default:
		return false
	}
	return true
}
