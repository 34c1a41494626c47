package security

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"weak"

	"github.com/seqkv/seqkv/internal/textfile"
	"github.com/seqkv/seqkv/internal/txn"
)

// Role is what a token allows. Each role includes the lower ones.
type Role int

// Roles.
const (
	// RoleMonitor reads metrics and the status, and may use no key.
	RoleMonitor Role = iota + 1
	RoleReadOnly
	RoleReadWrite
	RoleAdmin
)

// RoleNames has the names of the roles in ascending order.
var RoleNames = []string{"monitor", "read-only", "read-write", "admin"}

func (r Role) String() string { return RoleNames[r-1] }

// ParseRole returns the Role called name. The error omits name, which may be a misplaced secret.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(RoleNames, name); index >= 0 {
		return Role(index + 1), nil
	}
	return 0, fmt.Errorf("role is not one of %s", strings.Join(RoleNames, ", "))
}

const (
	digestPrefix  = "sha256:"
	prefixField   = "prefix="
	minTokenBytes = 16
	// BackgroundField gives a token background priority.
	BackgroundField = "priority=background"
)

var commentedPrefixPattern = regexp.MustCompile(`(?i)prefix\s*=`)

// principalTable is keyed by digest, so the duration of a lookup reveals nothing about a token.
type principalTable map[[sha256.Size]byte]*Principal

// Tokens is the bearer tokens that a file lists, reloaded when it changes.
type Tokens struct{ principals *reloader[principalTable] }

// LoadTokens reads a token file. Each line is a role, either "sha256:" with the hexadecimal digest of
// a token or the token itself, any number of "prefix=" with a percent-encoded key prefix, and optionally
// BackgroundField. Text after "#" is a comment. A comment in double quotes names the token in logs.
// A file that becomes invalid later still revokes tokens, but grants nothing.
func LoadTokens(path string) (*Tokens, error) {
	principals, err := newReloader(func(contents [][]byte) (*principalTable, error) {
		table, err := parseTokenFile(contents[0])
		if err != nil {
			return nil, fmt.Errorf("%s %w", path, err)
		}
		return &table, nil
	}, path)
	if err != nil {
		return nil, err
	}
	principals.restrict = selectUnchangedTokens
	pollFiles(weak.Make(principals))
	return &Tokens{principals: principals}, nil
}

// parseTokenFile returns the first error, and in any case the tokens that occur on valid lines only.
func parseTokenFile(content []byte) (principalTable, error) {
	text, err := textfile.Decode(content)
	table, invalidFields := principalTable{}, []string(nil)
	for index, line := range strings.Split(text, "\n") {
		if lineErr := table.parseLine(line); lineErr != nil {
			err = cmp.Or(err, fmt.Errorf("line %d: %w", index+1, lineErr))
			invalidFields = append(invalidFields, strings.Fields(line)...)
		}
	}
	for _, field := range invalidFields {
		if digest, digestErr := parseDigest(field); digestErr == nil {
			delete(table, digest)
		}
	}
	return table, err
}

// selectUnchangedTokens returns the tokens of lastValid to which the invalid file in contents gives the same rights.
// It adds none, because the invalid line may be the restriction of a new token.
func selectUnchangedTokens(lastValid *principalTable, contents [][]byte) *principalTable {
	table, _ := parseTokenFile(slices.Concat(contents...))
	maps.DeleteFunc(table, func(digest [sha256.Size]byte, principal *Principal) bool {
		previous := (*lastValid)[digest]
		return previous == nil || previous.Role != principal.Role || !reflect.DeepEqual(previous.ranges, principal.ranges)
	})
	return &table
}

// ValidateComment returns an error if the comment of a token looks like a prefix, which would restrict nothing.
func ValidateComment(comment string) error {
	if commentedPrefixPattern.MatchString(comment) {
		return fmt.Errorf("comment contains %s, which has no effect there; a prefix must precede the #", prefixField)
	}
	return nil
}

// parseLine quotes nothing from line in its errors, because any field may be a misplaced secret.
func (t principalTable) parseLine(line string) error {
	fields, comment := strings.Fields(line), ""
	if index := slices.IndexFunc(fields, func(field string) bool { return field[0] == '#' }); index >= 0 {
		fields, comment = fields[:index], strings.TrimSpace(strings.Join(fields[index:], " ")[1:])
	}
	if len(fields) == 0 {
		return nil
	}
	if len(fields) == 1 {
		return errors.New("found 1 field, expected a role and a token")
	}
	role, err := ParseRole(fields[0])
	if err != nil {
		return err
	}
	digest, err := parseDigest(fields[1])
	if err != nil {
		return err
	}
	prefixes, err := parsePrefixes(fields[2:])
	if err = cmp.Or(err, ValidatePrefixes(role, prefixes), ValidateComment(comment)); err != nil {
		return err
	}
	name := fmt.Sprintf("%s%x", digestPrefix, digest[:4])
	if label, _ := strconv.Unquote(comment); label != "" {
		name = fmt.Sprintf("%.64s (%s)", label, name)
	}
	principal := newPrincipal(name, role, prefixes)
	principal.IsBackground = slices.Contains(fields[2:], BackgroundField)
	switch earlier := t[digest]; {
	case earlier == nil:
		t[digest] = principal
	case earlier.Role != role:
		return fmt.Errorf("token has role %s, but role %s on an earlier line", role, earlier.Role)
	case !reflect.DeepEqual(earlier.ranges, principal.ranges):
		return errors.New("token has other prefixes on an earlier line")
	case earlier.IsBackground != principal.IsBackground:
		return errors.New("token has another priority on an earlier line")
	}
	return nil
}

func parseDigest(field string) (digest [sha256.Size]byte, err error) {
	text, isDigest := strings.CutPrefix(field, digestPrefix)
	if !isDigest {
		if len(field) < minTokenBytes {
			return digest, fmt.Errorf("token has %d bytes, minimum is %d", len(field), minTokenBytes)
		}
		return sha256.Sum256([]byte(field)), nil
	}
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != sha256.Size {
		return digest, fmt.Errorf("digest is not %d hexadecimal digits", 2*sha256.Size)
	}
	return [sha256.Size]byte(decoded), nil
}

func parsePrefixes(fields []string) (prefixes []string, err error) {
	for index, field := range fields {
		if field == BackgroundField {
			continue
		}
		encoded, ok := strings.CutPrefix(field, prefixField)
		if !ok {
			return nil, fmt.Errorf("field %d is unknown, expected %sPREFIX or %s", index+3, prefixField, BackgroundField)
		}
		prefix, err := url.PathUnescape(encoded)
		if err != nil {
			return nil, fmt.Errorf("field %d is not percent-encoded; write %%25 for a percent sign", index+3)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// ValidatePrefixes returns an error unless a token of role can be limited to prefixes.
func ValidatePrefixes(role Role, prefixes []string) error {
	for _, prefix := range prefixes {
		switch {
		case role == RoleAdmin || role == RoleMonitor:
			return fmt.Errorf("a token of role %s cannot be limited to prefixes", role)
		case prefix == "":
			return errors.New("prefix is empty, which would allow every key")
		case len(prefix) > txn.MaxKeyBytes:
			return fmt.Errorf("prefix has %d bytes, limit is %d", len(prefix), txn.MaxKeyBytes)
		}
	}
	return nil
}

// GenerateToken returns a random token and the line of a token file that accepts it, for the keys that
// start with one of prefixes or, without any, for all keys.
func GenerateToken(role Role, prefixes ...string) (token, line string) {
	token = "seqkv_" + rand.Text()
	line = fmt.Sprintf("%s %s%x", role, digestPrefix, sha256.Sum256([]byte(token)))
	for _, prefix := range prefixes {
		line += " " + prefixField + (&url.URL{Path: prefix}).EscapedPath()
	}
	return token, line
}
