package workload

// These conversions serve suites that call the library themselves.
var (
	DecodeOutcome  = decodeOutcome
	DecodeSnapshot = decodeSnapshot
	DecodePage     = decodePage
	ApplyMutation  = applyMutation
)
