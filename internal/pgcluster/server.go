package pgcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	standbyFileName = "standby.signal"
	// deposedFileName marks the data directory of a primary that Promote replaced.
	deposedFileName = "seqkv_deposed"
	stopTimeout     = 10 * time.Second
	// restartTimeout is how long Start retries while the processes of a killed server exit.
	restartTimeout = 3 * time.Second
)

// serverSettings go into postgresql.conf, so that ALTER SYSTEM can override them.
// docs/postgres.md explains those that matter in production.
const serverSettings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 200
dynamic_shared_memory_type = mmap
synchronous_standby_names = 'ANY 1 (postgres_1, postgres_2, postgres_3)'
wal_retrieve_retry_interval = 100ms
hot_standby_feedback = on
wal_receiver_status_interval = 1s
wal_keep_size = 1GB
wal_buffers = 64MB
wal_init_zero = off
max_wal_size = 8GB
checkpoint_timeout = 30min
`

// Server is one PostgreSQL server of a Cluster.
type Server struct {
	Name, Address, DataDirectory, LogPath string

	cluster *Cluster
	port    *devcluster.Port
	child   *devcluster.Child
}

// GetURL returns the URL of this server alone.
func (s *Server) GetURL() string { return s.cluster.formatURL(s.Address) }

// GetPID returns the process ID of the postmaster's latest run.
func (s *Server) GetPID() int { return s.child.GetPID() }

// IsRunning reports whether the postmaster has not exited.
func (s *Server) IsRunning() bool { return s.child.IsRunning() }

// Start starts a stopped server in its previous role and waits until it accepts connections.
func (s *Server) Start(ctx context.Context) error {
	if s.IsRunning() {
		return fmt.Errorf("%s is already running", s.Name)
	}
	arguments := []string{"-D", s.DataDirectory, "-p", strconv.Itoa(s.port.Number)}
	for _, setting := range slices.Concat([]string{
		fmt.Sprintf("shared_buffers=%dkB", s.cluster.options.SharedBuffersBytes>>10),
	}, s.cluster.options.Settings) {
		arguments = append(arguments, "-c", setting)
	}
	for deadline := time.Now().Add(restartTimeout); ; time.Sleep(pollInterval) {
		var err error
		if s.child, err = devcluster.StartChild(s.newCommand(context.Background(), "postgres", arguments...),
			s.LogPath); err != nil {
			return fmt.Errorf("start %s: %w", s.Name, err)
		}
		if err = s.waitUntil(ctx, "SELECT true"); err == nil || s.IsRunning() || time.Now().After(deadline) {
			return err
		}
	}
}

// Signal sends signal to the postmaster and, on Linux, to each of its children.
func (s *Server) Signal(signal os.Signal) error {
	if !s.IsRunning() {
		return os.ErrProcessDone
	}
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.GetPID()))
	err := s.child.Signal(signal)
	for field := range strings.FieldsSeq(string(content)) {
		pid, _ := strconv.Atoi(field)
		if process, err := os.FindProcess(pid); err == nil {
			_ = process.Signal(signal)
			_ = process.Release()
		}
	}
	return err
}

// Kill sends SIGKILL to every process of the server and waits for the postmaster's exit.
func (s *Server) Kill() {
	_ = s.Signal(os.Kill)
	s.child.Kill()
}

// Unlike Kill, both kinds of shutdown remove the shared memory segment. The fast one also writes a
// checkpoint, so that the next start needs no recovery.
const fastShutdown, immediateShutdown = syscall.SIGINT, syscall.SIGQUIT

func (s *Server) stop(signal os.Signal) {
	s.resume()
	_ = s.child.Stop(signal, stopTimeout)
}

// Rebuild replaces the data of s with a copy of the primary's, and starts s as a standby.
func (s *Server) Rebuild(ctx context.Context) error {
	if s == s.cluster.primary {
		return fmt.Errorf("%s is the primary", s.Name)
	}
	s.stop(immediateShutdown)
	err := s.createDataDirectory(func(directory string) error {
		err := s.runProgram(ctx, "pg_basebackup", "--pgdata", directory, "--dbname", s.formatConnectionInfo(),
			"--checkpoint=fast", "--no-manifest")
		if err != nil {
			return err
		}
		account := s.cluster.account
		return errors.Join(account.writeFile(filepath.Join(directory, standbyFileName), ""),
			account.writeFile(filepath.Join(directory, "postgresql.auto.conf"),
				fmt.Sprintf("primary_conninfo = '%s password=%s'\n", s.formatConnectionInfo(),
					s.cluster.layout.Password)))
	})
	if err != nil {
		return err
	}
	return s.Start(ctx)
}

func (s *Server) initialize(ctx context.Context) error {
	return s.createDataDirectory(func(directory string) error {
		passwordPath := directory + ".password"
		if err := s.cluster.account.writeFile(passwordPath, s.cluster.layout.Password); err != nil {
			return err
		}
		defer os.Remove(passwordPath)
		err := s.runProgram(ctx, "initdb", "--pgdata", directory, "--username", roleName, "--pwfile", passwordPath,
			"--auth=scram-sha-256", "--no-locale", "--encoding=UTF8")
		if err != nil {
			return err
		}
		path := filepath.Join(directory, "postgresql.conf")
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		settings := string(content) + serverSettings
		// This prints the setting and exits, with an error if the server was built without LZ4.
		if s.runProgram(ctx, "postgres", "-C", "wal_compression", "-D", directory, "-c", "wal_compression=lz4") == nil {
			settings += "wal_compression = lz4\n"
		}
		return s.cluster.account.writeFile(path, settings)
	})
}

// createDataDirectory lets populate create a temporary directory, which then replaces the data
// directory, so that an interrupted run leaves no partial one.
func (s *Server) createDataDirectory(populate func(directory string) error) error {
	temporary := s.DataDirectory + ".new"
	if err := errors.Join(os.RemoveAll(temporary), os.RemoveAll(s.DataDirectory)); err != nil {
		return err
	}
	if err := populate(temporary); err != nil {
		return err
	}
	return os.Rename(temporary, s.DataDirectory)
}

// formatConnectionInfo returns the connection string with which s reaches the primary, without
// the password.
func (s *Server) formatConnectionInfo() string {
	return fmt.Sprintf("host=127.0.0.1 port=%d user=%s application_name=%s",
		s.cluster.primary.port.Number, roleName, s.Name)
}

// FollowPrimary makes a running standby replicate from the cluster's primary.
func (s *Server) FollowPrimary(ctx context.Context) error {
	return s.setPrimary(ctx, s.formatConnectionInfo())
}

// setPrimary makes a standby replicate from connectionInfo, or from nowhere if that is empty.
func (s *Server) setPrimary(ctx context.Context, connectionInfo string) error {
	if connectionInfo != "" {
		connectionInfo += " password=" + s.cluster.layout.Password
	}
	return s.SetSetting(ctx, "primary_conninfo", connectionInfo)
}

// SetSetting changes a setting with ALTER SYSTEM and requests a reload.
func (s *Server) SetSetting(ctx context.Context, name, value string) error {
	statement := fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", pgx.Identifier{name}.Sanitize(),
		strings.ReplaceAll(value, "'", "''"))
	if err := s.Query(ctx, statement); err != nil {
		return err
	}
	return s.Query(ctx, "SELECT pg_reload_conf()")
}

// Query runs statement on a new connection, and scans its first row into destinations, if any.
func (s *Server) Query(ctx context.Context, statement string, destinations ...any) error {
	connection, err := pgx.Connect(ctx, s.GetURL())
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if len(destinations) == 0 {
		_, err = connection.Exec(ctx, statement)
		return err
	}
	return connection.QueryRow(ctx, statement).Scan(destinations...)
}

// waitUntil polls condition, a query that returns one boolean. It fails if the server exits.
func (s *Server) waitUntil(ctx context.Context, condition string) error {
	for {
		var isTrue bool
		err := s.Query(ctx, condition, &isTrue)
		if err == nil && isTrue {
			return nil
		}
		if !s.IsRunning() || ctx.Err() != nil {
			return fmt.Errorf("%s did not satisfy %q (running=%t, error=%w); end of %s:\n%s",
				s.Name, condition, s.IsRunning(), errors.Join(ctx.Err(),
					err), s.LogPath, devcluster.ReadLogTail(s.LogPath))
		}
		time.Sleep(pollInterval)
	}
}

func (s *Server) hasFile(name string) bool {
	_, err := os.Stat(filepath.Join(s.DataDirectory, name))
	return err == nil
}

func (s *Server) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(s.cluster.programDirectory, program), arguments...)
	command.Dir = s.cluster.layout.DataDirectory
	// The caller's PG* variables and home directory must not configure the servers.
	command.Env = []string{
		"LC_ALL=C", "HOME=" + command.Dir, "PATH=" + os.Getenv("PATH"), "PGPASSWORD=" + s.cluster.layout.Password,
	}
	s.cluster.account.apply(command)
	return command
}

func (s *Server) runProgram(ctx context.Context, program string, arguments ...string) error {
	if output, err := s.newCommand(ctx, program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s for %s: %w: %s", program, s.Name, err, strings.TrimSpace(string(output)))
	}
	return nil
}
