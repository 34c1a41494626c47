package frontend

import (
	"context"
	"slices"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// Session is the Database of one client. Each call looks the token up again, so that revoking it
// affects open connections, and is checked against its role and its key prefixes. The codec charges
// it to Gateway.Budget. A Session is safe for concurrent use.
type Session struct {
	gateway    *Gateway
	credential security.Credential
	// address is the client's, for logs.
	address     string
	idleWatches idleWatches
	// Background gives all calls background priority. Set it before the first one.
	Background bool
}

var _ Database = (*Session)(nil)

// NewSession returns the Session of a client at address that has presented token, which may be empty.
// Session.GetPrincipal tells whether the token is accepted.
func (g *Gateway) NewSession(token, address string) *Session {
	return &Session{gateway: g, credential: g.Policy.NewCredential(token), address: address}
}

// GetPrincipal returns what the token allows now, or txn.ErrUnauthenticated.
func (s *Session) GetPrincipal() (*security.Principal, *txn.Error) {
	return s.credential.GetPrincipal()
}

// GetCredential returns the token of s.
func (s *Session) GetCredential() security.Credential { return s.credential }

// Authorize returns the principal if it may call method. A codec can call it before it reads a request.
func (s *Session) Authorize(method Method) (*security.Principal, *txn.Error) {
	principal, err := s.GetPrincipal()
	if err != nil {
		return nil, err
	}
	return principal, principal.CheckRole(methods[method].role)
}

// runCall runs call if the token allows method, and records its metrics. isFirst says that it
// begins a transaction.
func runCall[Result any](
	s *Session, method Method, isFirst bool, call func(Database, *security.Principal) (*Result, error),
) (result *Result, err error) {
	principal, refusal := s.Authorize(method)
	if refusal != nil {
		return nil, method.CountError(refusal)
	}
	database, refusal := s.gateway.getDatabase()
	if refusal != nil {
		return nil, method.CountError(refusal)
	}
	startTime := time.Now()
	if isFirst {
		err = s.gateway.Budget.CheckSpace(budget.PriorityFirstCall)
	}
	if err == nil {
		result, err = call(database, principal)
		requestSeconds[method].Observe(time.Since(startTime).Seconds())
	}
	if err != nil {
		s.gateway.delayRefusal(method, err, startTime)
		return nil, method.CountError(err)
	}
	return result, nil
}

func (s *Session) isBackground(principal *security.Principal) bool {
	return s.Background || principal.IsBackground
}

// Read implements Database.
func (s *Session) Read(ctx context.Context, request txn.ReadRequest) (*txn.ReadResponse, error) {
	call := func(database Database, principal *security.Principal) (*txn.ReadResponse, error) {
		if err := checkKeys(principal, "keys", request.Keys); err != nil {
			return nil, err
		}
		request.Background = request.Background || s.isBackground(principal)
		return database.Read(ctx, request)
	}
	return runCall(s, MethodRead, !request.HasReadVersion, call)
}

// Scan implements Database. The whole range must be within the token's prefixes.
func (s *Session) Scan(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
	call := func(database Database, principal *security.Principal) (*txn.ScanResponse, error) {
		keyRange, err := request.GetRange()
		if err != nil {
			return nil, err
		}
		if !principal.AllowsRange(keyRange) {
			return nil, newRangeRefusal("scan", keyRange)
		}
		request.Background = request.Background || s.isBackground(principal)
		return database.Scan(ctx, request)
	}
	return runCall(s, MethodScan, !request.HasReadVersion, call)
}

// Commit implements Database. It logs a transaction that deletes ranges.
func (s *Session) Commit(ctx context.Context, transaction *txn.Transaction) (*txn.Outcome, error) {
	return s.getOutcome(
		MethodCommit,
		!transaction.HasReadVersion,
		transaction.ID,
		func(database Database, principal *security.Principal) (*txn.Outcome, error) {
			if err := checkTransaction(principal, transaction); err != nil {
				return nil, err
			}
			logRangeDeletes(principal, s.address, transaction)
			if s.isBackground(principal) {
				transaction = new(*transaction)
				transaction.Background = true
			}
			return database.Commit(ctx, transaction)
		},
	)
}

// GetOutcome implements Database.
func (s *Session) GetOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	return s.getOutcome(
		MethodGetOutcome,
		false,
		id,
		func(database Database, principal *security.Principal) (*txn.Outcome, error) {
			outcome, err := database.GetOutcome(ctx, id)
			return redactOutcome(principal, outcome), err
		},
	)
}

// LookupOutcome implements Database.
func (s *Session) LookupOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	return s.getOutcome(
		MethodLookupOutcome,
		false,
		id,
		func(database Database, principal *security.Principal) (*txn.Outcome, error) {
			outcome, err := database.LookupOutcome(ctx, id)
			return redactOutcome(principal, outcome), err
		},
	)
}

// getOutcome is runCall with id attached to its error.
func (s *Session) getOutcome(
	method Method, isFirst bool, id txn.ID, call func(Database, *security.Principal) (*txn.Outcome, error),
) (*txn.Outcome, error) {
	outcome, err := runCall(s, method, isFirst, call)
	if err != nil {
		return nil, txn.AsError(err).WithID(id)
	}
	return outcome, nil
}

// GetStatus implements Database. It omits the hot keys that the token may not use.
func (s *Session) GetStatus(ctx context.Context) (*seqkvv1.ClusterStatus, error) {
	return runCall(
		s,
		MethodGetStatus,
		false,
		func(database Database, principal *security.Principal) (*seqkvv1.ClusterStatus, error) {
			status, err := database.GetStatus(ctx)
			if err != nil {
				return nil, err
			}
			status.HotKeys = slices.DeleteFunc(status.HotKeys, func(hotKey *seqkvv1.ClusterStatus_HotKey) bool {
				return !principal.AllowsKey(hotKey.Key)
			})
			return status, nil
		},
	)
}

// GetTop implements Database. It omits the keys and prefixes that the token may not use.
func (s *Session) GetTop(ctx context.Context, request activity.Request) (*seqkvv1.Top, error) {
	return runCall(s, MethodGetTop, false, func(database Database, principal *security.Principal) (*seqkvv1.Top, error) {
		top, err := database.GetTop(ctx, request)
		if err != nil {
			return nil, err
		}
		top.Keys = slices.DeleteFunc(top.Keys, func(row *seqkvv1.Top_Usage) bool { return !principal.AllowsKey(row.Key) })
		top.Prefixes = slices.DeleteFunc(top.Prefixes, func(row *seqkvv1.Top_Usage) bool {
			return !principal.AllowsRange(txn.PrefixRange(row.Key))
		})
		return top, nil
	})
}

// NewTransactionID is NewID as a call of the API, with its checks.
func (s *Session) NewTransactionID() (*txn.ID, error) {
	return runCall(s, MethodNewTransactionID, false, func(database Database, _ *security.Principal) (*txn.ID, error) {
		return new(database.NewID()), nil
	})
}

// NewID implements Database.
func (s *Session) NewID() txn.ID {
	database, err := s.gateway.getDatabase()
	if err != nil {
		return txn.ID{}
	}
	return database.NewID()
}

// HasDatabase reports whether any call so far can have reached a database.
func (s *Session) HasDatabase() bool { return s.gateway.database.Load() != nil }

// CheckReady implements Database.
func (s *Session) CheckReady() error { return s.gateway.CheckReady() }
