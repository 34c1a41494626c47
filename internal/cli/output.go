package cli

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
)

// formatBytes returns printable text unchanged, and anything else as a quoted Go string, so that
// stored data can neither control a terminal nor imitate a line of output.
func formatBytes(data []byte) string {
	text := string(data)
	isPrintable := utf8.ValidString(text) &&
		!strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) })
	if isPrintable && !strings.HasPrefix(text, `"`) {
		return text
	}
	return strconv.Quote(text)
}

type jsonObject map[string]any

// setBytes sets the field name if data is UTF-8, and name_base64 otherwise.
func (o jsonObject) setBytes(name string, data []byte) jsonObject {
	if utf8.Valid(data) {
		o[name] = string(data)
	} else {
		o[name+"_base64"] = base64.StdEncoding.EncodeToString(data)
	}
	return o
}

// formatJSON returns value as one line of JSON. It also escapes the non-printable characters that
// JSON allows, such as C1 controls.
func formatJSON(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	var text strings.Builder
	for _, r := range string(encoded) {
		if strconv.IsPrint(r) {
			text.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&text, `\u%04x`, unit)
		}
	}
	return text.String()
}

// mapToJSON returns the JSON form of each element. The result is never null.
func mapToJSON[T any](elements []T, convert func(T) jsonObject) []jsonObject {
	objects := make([]jsonObject, len(elements))
	for index, element := range elements {
		objects[index] = convert(element)
	}
	return objects
}

func newItemJSON(item seqkv.Item) jsonObject {
	object := jsonObject{"version": item.Version, "exists": item.Exists}
	if item.ExpireTime != 0 {
		object["expire_time"] = time.UnixMicro(item.ExpireTime).UTC()
	}
	return object.setBytes("key", item.Key).setBytes("value", item.Value)
}

func formatItem(item seqkv.Item) string {
	return formatBytes(item.Key) + "\t" + formatBytes(item.Value)
}

func newOutcomeJSON(outcome *seqkv.Outcome) jsonObject {
	object := jsonObject{"status": outcome.Status.String(), "transaction_id": outcome.ID, "version": outcome.Version}
	if outcome.Status == seqkv.StatusCommitted {
		object["commit_time"] = time.UnixMicro(outcome.CommitTime).UTC()
		object["add_results"] = mapToJSON(outcome.AddResults, func(result seqkv.AddResult) jsonObject {
			return jsonObject{"index": result.Index, "number": result.Number}
		})
	}
	if conflict := outcome.Conflict; conflict != nil {
		fields := jsonObject{"reason": seqkvv1.Conflict_Reason(conflict.Reason).String(), "version": conflict.Version}
		if !conflict.WinnerID.IsZero() {
			fields["winner_transaction_id"] = conflict.WinnerID
		}
		object["conflict"] = fields.setBytes("key", conflict.Key).setBytes("start", conflict.Range.Start).setBytes(
			"end", conflict.Range.End)
	}
	if outcome.Script != nil {
		object["script"] = jsonObject{}.setBytes("result", outcome.Script.Result)
	}
	if len(outcome.Failures) > 0 {
		object["failures"] = mapToJSON(outcome.Failures, func(failure seqkv.Failure) jsonObject {
			return jsonObject{
				"reason": seqkvv1.Failure_Reason(failure.Reason).String(), "index": failure.Index,
				"version": failure.Version, "number": failure.Number,
			}.setBytes("key", failure.Key)
		})
	}
	return object
}

// formatOutcome names the keys of the add results if mutations is not nil.
func formatOutcome(outcome *seqkv.Outcome, mutations []seqkv.Mutation) string {
	var text strings.Builder
	text.WriteString(outcome.Status.String())
	if outcome.Version != 0 {
		fmt.Fprintf(&text, " version=%d", outcome.Version)
	}
	fmt.Fprintf(&text, " transaction_id=%s", outcome.ID)
	for _, result := range outcome.AddResults {
		name := fmt.Sprintf("mutations[%d]", result.Index)
		if result.Index < len(mutations) {
			name = formatBytes(mutations[result.Index].Key)
		}
		fmt.Fprintf(&text, "\n  %s = %d", name, result.Number)
	}
	if outcome.Conflict != nil {
		fmt.Fprintf(&text, "\n  %v", outcome.Conflict)
	}
	for _, failure := range outcome.Failures {
		fmt.Fprintf(&text, "\n  %v", failure)
	}
	if outcome.Script != nil && len(outcome.Script.Result) > 0 {
		fmt.Fprintf(&text, "\n  %s", formatBytes(outcome.Script.Result))
	}
	return text.String()
}

// reportOutcome prints outcome and returns the error that selects its exit code.
func (s *session) reportOutcome(outcome *seqkv.Outcome, mutations []seqkv.Mutation) error {
	if err := printResult(s.stdout, s.isJSON, newOutcomeJSON(outcome), formatOutcome(outcome, mutations)); err != nil {
		return err
	}
	switch outcome.Status {
	case seqkv.StatusConflict:
		return &exitError{code: exitConflict}
	case seqkv.StatusConditionFailed:
		return &exitError{code: exitConditionFailed}
	case seqkv.StatusAborted:
		return &exitError{code: exitAborted}
	default:
		return nil
	}
}

func printResult(output io.Writer, isJSON bool, object jsonObject, text string) error {
	if isJSON {
		text = formatJSON(object)
	}
	_, err := fmt.Fprintln(output, text)
	return err
}
