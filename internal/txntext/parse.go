// Package txntext parses the transaction files of `seqkv txn`.
package txntext

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/seqkv/seqkv/internal/textfile"
	"github.com/seqkv/seqkv/internal/txn"
)

// MaxFileBytes holds the largest transaction with every byte escaped.
const MaxFileBytes = 5 * txn.MaxTransactionBytes

// statement is one kind of line.
type statement struct {
	// syntax is the name and the arguments. Optional ones are in brackets.
	syntax string
	apply  func(t *txn.Transaction, arguments [][]byte) error
}

var statements = []statement{
	{"put KEY VALUE [ttl=DURATION]", func(t *txn.Transaction, arguments [][]byte) error {
		ttl, err := parseTTL(arguments[2:])
		put := txn.Mutation{Kind: txn.MutationPut, Key: arguments[0], Value: arguments[1], TTL: ttl}
		return errors.Join(err, addMutation(t, put))
	}},
	{"delete KEY", func(t *txn.Transaction, arguments [][]byte) error {
		return addMutation(t, txn.Mutation{Kind: txn.MutationDelete, Key: arguments[0]})
	}},
	{"delete-range START END", func(t *txn.Transaction, arguments [][]byte) error {
		return addMutation(t, txn.Mutation{Kind: txn.MutationDeleteRange, Key: arguments[0], End: arguments[1]})
	}},
	{"add KEY DELTA [min=N] [max=N] [clamp]", parseAdd},
	{"script SOURCE", func(t *txn.Transaction, arguments [][]byte) error {
		if t.Script != nil {
			return errRepeated
		}
		t.Script = &txn.Script{Source: string(arguments[0])}
		return nil
	}},
	{"script-key KEY", func(t *txn.Transaction, arguments [][]byte) error {
		if t.Script == nil {
			return errNoScript
		}
		t.Script.Keys = append(t.Script.Keys, arguments[0])
		return nil
	}},
	{"script-argument VALUE", func(t *txn.Transaction, arguments [][]byte) error {
		if t.Script == nil {
			return errNoScript
		}
		t.Script.Arguments = append(t.Script.Arguments, arguments[0])
		return nil
	}},
	{"require-exists KEY", func(t *txn.Transaction, arguments [][]byte) error {
		return addCondition(t, txn.Condition{Kind: txn.ConditionExists, Key: arguments[0]})
	}},
	{"require-absent KEY", func(t *txn.Transaction, arguments [][]byte) error {
		return addCondition(t, txn.Condition{Kind: txn.ConditionAbsent, Key: arguments[0]})
	}},
	{"require-value KEY VALUE", func(t *txn.Transaction, arguments [][]byte) error {
		return addCondition(t, txn.Condition{Kind: txn.ConditionValue, Key: arguments[0], Value: arguments[1]})
	}},
	{"require-version KEY VERSION", func(t *txn.Transaction, arguments [][]byte) error {
		version, err := parseVersion(arguments[1])
		return errors.Join(err,
			addCondition(t, txn.Condition{Kind: txn.ConditionVersion, Key: arguments[0], Version: version}))
	}},
	{"idempotency-key KEY [ttl=DURATION]", func(t *txn.Transaction, arguments [][]byte) (err error) {
		if t.IdempotencyKey != nil {
			return errRepeated
		}
		t.IdempotencyKey = arguments[0]
		t.IdempotencyTTL, err = parseTTL(arguments[1:])
		return errors.Join(err, txn.ValidateIdempotencyKey(t.IdempotencyKey))
	}},
	{"label TEXT", func(t *txn.Transaction, arguments [][]byte) error {
		if t.Label != "" {
			return errRepeated
		}
		t.Label = string(arguments[0])
		return txn.ValidateLabel(t.Label)
	}},
	{"transaction-id UUID", func(t *txn.Transaction, arguments [][]byte) (err error) {
		if !t.ID.IsZero() {
			return errRepeated
		}
		t.ID, err = txn.ParseID(string(arguments[0]))
		return err
	}},
	{"read-version VERSION", func(t *txn.Transaction, arguments [][]byte) (err error) {
		if t.HasReadVersion {
			return errRepeated
		}
		t.HasReadVersion = true
		t.ReadVersion, err = parseVersion(arguments[0])
		return err
	}},
	{"read-key KEY", func(t *txn.Transaction, arguments [][]byte) error {
		t.ReadKeys = append(t.ReadKeys, arguments[0])
		return nil
	}},
	{"read-range START END", func(t *txn.Transaction, arguments [][]byte) error {
		t.ReadRanges = append(t.ReadRanges, txn.Range{Start: arguments[0], End: arguments[1]})
		return nil
	}},
}

var (
	errRepeated = errors.New("statement may appear only once")
	errNoScript = errors.New("statement must follow 'script SOURCE'")
)

// GetSyntax returns one indented line for each statement.
func GetSyntax() string {
	var text strings.Builder
	for _, statement := range statements {
		fmt.Fprintf(&text, "  %s\n", statement.syntax)
	}
	return text.String()
}

// Parse parses content, which is UTF-8, or UTF-16 with a byte-order mark. The ID of the result is
// zero unless content sets it. Limits are left to Transaction.Validate.
func Parse(content []byte) (*txn.Transaction, error) {
	text, err := textfile.Decode(content)
	if err != nil {
		return nil, txn.ErrInvalidArgument.Withf("%w", err)
	}
	transaction := &txn.Transaction{}
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		if err := parseLine(transaction, strings.TrimSpace(line)); err != nil {
			return nil, txn.ErrInvalidArgument.Withf("line %d: %w", lineNumber, err)
		}
	}
	if len(transaction.Mutations)+len(transaction.Conditions)+len(transaction.IdempotencyKey) == 0 && transaction.Script == nil {
		return nil, txn.ErrInvalidArgument.Withf("input has no mutation or condition")
	}
	return transaction, nil
}

func parseLine(transaction *txn.Transaction, line string) error {
	if line == "" || line[0] == '#' {
		return nil
	}
	// A decoder turns invalid bytes into utf8.RuneError, which ContainsRune also finds in undecoded text.
	if strings.ContainsRune(line, utf8.RuneError) || strings.ContainsRune(line, 0) {
		return errors.New(`text is not UTF-8; save the file as UTF-8, and write other bytes as "\xff"`)
	}
	fields, isQuoted, err := splitFields(line)
	if err != nil {
		return err
	}
	name := strings.ToLower(string(fields[0])) + " "
	index := slices.IndexFunc(statements, func(s statement) bool {
		return s.syntax[:strings.IndexByte(s.syntax, ' ')+1] == name
	})
	if index < 0 {
		return fmt.Errorf("unknown statement %.64q; see 'seqkv txn --help'", fields[0])
	}
	syntax, arguments := statements[index].syntax, fields[1:]
	maxCount := strings.Count(syntax, " ")
	minCount := maxCount - strings.Count(syntax, "[")
	if len(arguments) > maxCount || len(arguments) < minCount {
		return fmt.Errorf("found %d arguments, expected '%s'; quote an argument that is empty or has spaces",
			len(arguments), syntax)
	}
	// An empty, unquoted shell variable moves the first option into the last required argument.
	if last := string(fields[minCount]); !isQuoted[minCount] && isOption(syntax, last) {
		return fmt.Errorf("%s is missing before the option %.64s; if that is the %[1]s, write %.64[2]q",
			strings.Fields(syntax)[minCount], last)
	}
	return statements[index].apply(transaction, arguments)
}

// isOption reports whether argument has the form of an option in syntax.
func isOption(syntax, argument string) bool {
	name, _, hasValue := strings.Cut(strings.ToLower(argument), "=")
	return slices.ContainsFunc(strings.Split(syntax, "[")[1:], func(option string) bool {
		optionName, _, takesValue := strings.Cut(strings.TrimRight(option, "] "), "=")
		return name == optionName && hasValue == takesValue
	})
}

// splitFields splits a trimmed line at white space outside quotes. isQuoted has an element for each field.
func splitFields(line string) (fields [][]byte, isQuoted []bool, err error) {
	for line != "" {
		field := line
		if end := strings.IndexFunc(line, unicode.IsSpace); end >= 0 {
			field = line[:end]
		}
		length := len(field)
		switch first, _ := utf8.DecodeRuneInString(line); first {
		case '"', '`':
			quoted, err := strconv.QuotedPrefix(line)
			if err != nil {
				return nil, nil, fmt.Errorf("argument %.64q has no closing quote or an invalid escape", line)
			}
			length = len(quoted)
			if next, size := utf8.DecodeRuneInString(line[length:]); size > 0 && !unicode.IsSpace(next) {
				return nil, nil, fmt.Errorf("expected a space after %.64q", quoted)
			}
			field, _ = strconv.Unquote(quoted)
		case '\'', '‘', '“', '„':
			// Taking these literally would store the quotes.
			return nil, nil, fmt.Errorf("argument %.64q starts with %c; use straight double quotes or backquotes",
				field, first)
		}
		fields, isQuoted = append(fields, []byte(field)), append(isQuoted, line[0] == '"' || line[0] == '`')
		line = strings.TrimLeftFunc(line[length:], unicode.IsSpace)
	}
	return fields, isQuoted, nil
}

func addMutation(transaction *txn.Transaction, mutation txn.Mutation) error {
	transaction.Mutations = append(transaction.Mutations, mutation)
	return checkOperationCount(transaction)
}

func addCondition(transaction *txn.Transaction, condition txn.Condition) error {
	transaction.Conditions = append(transaction.Conditions, condition)
	return checkOperationCount(transaction)
}

func checkOperationCount(transaction *txn.Transaction) error {
	if len(transaction.Mutations)+len(transaction.Conditions) > txn.MaxOperations {
		return fmt.Errorf("transaction exceeds the limit of %d operations", txn.MaxOperations)
	}
	return nil
}

func parseAdd(transaction *txn.Transaction, arguments [][]byte) (err error) {
	mutation := txn.Mutation{Kind: txn.MutationAdd, Key: arguments[0]}
	if mutation.Delta, err = parseInteger("DELTA", string(arguments[1])); err != nil {
		return err
	}
	for _, option := range arguments[2:] {
		switch name, value, hasValue := strings.Cut(strings.ToLower(string(option)), "="); {
		case name == "min" && !mutation.HasMin:
			mutation.HasMin = true
			mutation.Min, err = parseInteger(name, value)
		case name == "max" && !mutation.HasMax:
			mutation.HasMax = true
			mutation.Max, err = parseInteger(name, value)
		case name == "clamp" && !hasValue:
			mutation.Clamp = true
		default:
			err = fmt.Errorf("option is %.64q, expected min=N, max=N or clamp, each at most once", option)
		}
		if err != nil {
			return err
		}
	}
	return addMutation(transaction, mutation)
}

// parseTTL parses options, which is empty or one argument.
func parseTTL(options [][]byte) (time.Duration, error) {
	if len(options) == 0 {
		return 0, nil
	}
	text, hasName := strings.CutPrefix(strings.ToLower(string(options[0])), "ttl=")
	ttl, err := time.ParseDuration(text)
	if !hasName || err != nil {
		return 0, fmt.Errorf("option is %.64q, expected ttl=DURATION, such as ttl=30s; "+
			"quote an argument that is empty or has spaces", options[0])
	}
	return ttl, txn.ValidateTTL("ttl", ttl)
}

func parseInteger(name, text string) (int64, error) {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is %.64q, expected a decimal int64", name, text)
	}
	return number, nil
}

func parseVersion(text []byte) (uint64, error) {
	version, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("VERSION is %.64q, expected a decimal uint64", text)
	}
	return version, nil
}
