package pgcluster

import (
	"errors"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
)

// account is the unprivileged user that runs the servers when this process is root, which
// PostgreSQL refuses. A nil account is the current user.
type account struct {
	name            string
	userID, groupID int
}

func findAccount() (*account, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	for _, name := range []string{"postgres", "nobody"} {
		if found, err := user.Lookup(name); err == nil {
			userID, userErr := strconv.Atoi(found.Uid)
			groupID, groupErr := strconv.Atoi(found.Gid)
			return &account{name, userID, groupID}, errors.Join(userErr, groupErr)
		}
	}
	return nil, errors.New(`PostgreSQL does not run as root, and there is no user "postgres" or "nobody"`)
}

func (a *account) changeOwner(path string) error {
	if a == nil {
		return nil
	}
	return os.Chown(path, a.userID, a.groupID)
}

func (a *account) writeFile(path, content string) error {
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		return err
	}
	return a.changeOwner(path)
}

// createDataDirectory creates a directory that a owns and returns its path. That is preferred,
// unless a cannot search one of its ancestors; then preferred is a link to a temporary directory.
func (a *account) createDataDirectory(preferred string) (string, error) {
	if a == nil || isSearchableByOthers(filepath.Dir(preferred)) {
		return preferred, errors.Join(os.MkdirAll(preferred, 0o700), a.changeOwner(preferred))
	}
	parent := os.TempDir()
	if !isSearchableByOthers(parent) {
		parent = "/var/tmp"
	}
	path, err := os.MkdirTemp(parent, "seqkv-postgres-")
	if err != nil {
		return "", err
	}
	slog.Info("PostgreSQL data is outside the directory, which its user cannot access", "user", a.name, "directory",
		filepath.Dir(preferred), "data_directory", path)
	return path, errors.Join(a.changeOwner(path), os.Symlink(path, preferred))
}

func isSearchableByOthers(directory string) bool {
	resolved, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return false
	}
	info, err := os.Stat(resolved)
	parent := filepath.Dir(directory)
	return err == nil && info.Mode()&0o001 != 0 && (parent == directory || isSearchableByOthers(parent)) &&
		(resolved == directory || isSearchableByOthers(filepath.Dir(resolved)))
}
