package security

import (
	"crypto/sha256"
	"strings"

	"github.com/seqkv/seqkv/internal/txn"
)

var errUnknownToken = txn.ErrUnauthenticated.Withf(
	"missing or unknown token; send the header 'Authorization: Bearer TOKEN', or AUTH TOKEN in RESP")

// Credential is a token that a client has presented.
type Credential struct {
	tokens *Tokens
	digest [sha256.Size]byte
}

// NewCredential returns the Credential of token. A policy without tokens allows everything.
func (p Policy) NewCredential(token string) Credential {
	if p.Tokens == nil {
		return Credential{}
	}
	return Credential{tokens: p.Tokens, digest: sha256.Sum256([]byte(token))}
}

// GetPrincipal looks c up in the current token file.
func (c Credential) GetPrincipal() (*Principal, *txn.Error) {
	if c.tokens == nil {
		return anonymous, nil
	}
	if principal := (*c.tokens.principals.getValue())[c.digest]; principal != nil {
		return principal, nil
	}
	return nil, errUnknownToken
}

// ParseBearerToken returns the token in the value of an Authorization header, or "".
func ParseBearerToken(authorization string) string {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}
