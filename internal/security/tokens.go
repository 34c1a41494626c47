package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/textfile"
)

// Role is what a token allows. Each role includes the lower ones.
type Role int

// Roles.
const (
	RoleReadOnly Role = iota + 1
	RoleReadWrite
	RoleAdmin
)

var roleNames = []string{"read-only", "read-write", "admin"}

func (r Role) String() string { return roleNames[r-1] }

// ParseRole returns the Role called name. The error omits name, which may be a misplaced secret.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames, name); index >= 0 {
		return Role(index + 1), nil
	}
	return 0, fmt.Errorf("role is not one of %s", strings.Join(roleNames, ", "))
}

const (
	digestPrefix  = "sha256:"
	minTokenBytes = 16
)

// tokenRoles is keyed by digest, so the duration of a lookup reveals nothing about a token.
type tokenRoles map[[sha256.Size]byte]Role

// Tokens is the bearer tokens that a file lists, reloaded when it changes.
type Tokens struct{ roles *reloader[tokenRoles] }

// LoadTokens reads a token file. Each line is a role and either "sha256:" with the hexadecimal
// digest of a token, or the token itself. Text after "#" is a comment.
func LoadTokens(path string) (*Tokens, error) {
	roles, err := newReloader(func(contents [][]byte) (*tokenRoles, error) {
		text, err := textfile.Decode(contents[0])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		roles := tokenRoles{}
		for index, line := range strings.Split(text, "\n") {
			if err := roles.parseLine(line); err != nil {
				return nil, fmt.Errorf("%s line %d: %w", path, index+1, err)
			}
		}
		return &roles, nil
	}, path)
	if err != nil {
		return nil, err
	}
	return &Tokens{roles: roles}, nil
}

func (t tokenRoles) parseLine(line string) error {
	fields := strings.Fields(line)
	if index := slices.IndexFunc(fields, func(field string) bool { return field[0] == '#' }); index >= 0 {
		fields = fields[:index]
	}
	if len(fields) == 0 {
		return nil
	}
	if len(fields) != 2 {
		return fmt.Errorf("found %d fields, expected a role and a token", len(fields))
	}
	role, err := ParseRole(fields[0])
	if err != nil {
		return err
	}
	digest := sha256.Sum256([]byte(fields[1]))
	if text, isDigest := strings.CutPrefix(fields[1], digestPrefix); isDigest {
		decoded, err := hex.DecodeString(text)
		if err != nil || len(decoded) != sha256.Size {
			return fmt.Errorf("digest is not %d hexadecimal digits", 2*sha256.Size)
		}
		copy(digest[:], decoded)
	} else if len(fields[1]) < minTokenBytes {
		return fmt.Errorf("token has %d bytes, minimum is %d", len(fields[1]), minTokenBytes)
	}
	if earlierRole, exists := t[digest]; exists && earlierRole != role {
		return fmt.Errorf("token has role %s, but role %s on an earlier line", role, earlierRole)
	}
	t[digest] = role
	return nil
}

func (t *Tokens) lookUpRole(token string) (Role, bool) {
	role, ok := (*t.roles.getValue())[sha256.Sum256([]byte(token))]
	return role, ok
}

// GenerateToken returns a random token and the line of a token file that accepts it.
func GenerateToken(role Role) (token, line string) {
	token = "seqkv_" + rand.Text()
	return token, fmt.Sprintf("%s %s%x", role, digestPrefix, sha256.Sum256([]byte(token)))
}
