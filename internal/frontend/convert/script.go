package convert

import (
	"slices"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// A script travels as a mutation, because a node that does not know scripts refuses an unknown mutation. It would
// ignore an unknown field of the request, and commit the rest.

func appendScript(mutations []*seqkvv1.Mutation, script *txn.Script) []*seqkvv1.Mutation {
	if script == nil {
		return mutations
	}
	return append(mutations, &seqkvv1.Mutation{Operation: &seqkvv1.Mutation_Script{
		Script: &seqkvv1.Script{Source: script.Source, Keys: script.Keys, Arguments: script.Arguments},
	}})
}

// cutScript is the inverse of appendScript.
func cutScript(mutations []*seqkvv1.Mutation) ([]*seqkvv1.Mutation, *txn.Script, error) {
	index := slices.IndexFunc(mutations, func(mutation *seqkvv1.Mutation) bool { return mutation.GetScript() != nil })
	if index < 0 {
		return mutations, nil, nil
	}
	if index != len(mutations)-1 {
		return nil, nil, txn.ErrInvalidArgument.Withf("mutations[%d] is a script, which must be the last mutation", index)
	}
	script := mutations[index].GetScript()
	return mutations[:index], &txn.Script{Source: script.Source, Keys: script.Keys, Arguments: script.Arguments}, nil
}
