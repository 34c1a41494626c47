// Package pgcluster runs a PostgreSQL primary and two synchronous standbys on loopback, from the
// programs on PATH.
package pgcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	serverCount               = 3
	roleName                  = "seqkv"
	layoutFileName            = "layout.json"
	passwordFileName          = "pgpass"
	defaultSharedBuffersBytes = 128 << 20
	// operationTimeout bounds a start, including crash recovery, and a promotion.
	operationTimeout = 5 * time.Minute
	pollInterval     = 20 * time.Millisecond
)

// Options describes a cluster.
type Options struct {
	// BasePort is the first of three consecutive ports for a new Directory. Zero selects free ones.
	BasePort int
	// Directory holds data and logs. An existing one keeps its data, ports and primary.
	Directory string
	// SharedBuffersBytes is shared_buffers of each server. The default is 128 MiB.
	SharedBuffersBytes int64
	// Settings are further "name=value" settings of each server.
	Settings []string
}

// layout is what a directory keeps between runs.
type layout struct {
	Ports    [serverCount]int `json:"ports"`
	Password string           `json:"password"`
	// DataDirectory has one subdirectory per server.
	DataDirectory string `json:"data_directory"`
}

// Cluster is a primary and two standbys, either of which confirms a commit. Its methods and those
// of its servers must not be called concurrently.
type Cluster struct {
	// Servers are named postgres_1, postgres_2 and postgres_3.
	Servers []*Server

	options          Options
	layout           layout
	programDirectory string
	account          *account
	primary          *Server
}

// FindPrograms returns the directory of the PostgreSQL server programs on PATH.
func FindPrograms() (string, error) {
	path, err := exec.LookPath("initdb")
	if err != nil {
		return "", errors.New("initdb is not on PATH; install PostgreSQL 15 or later and add its programs to PATH " +
			"(on Debian, /usr/lib/postgresql/*/bin)")
	}
	path, err = filepath.EvalSymlinks(path)
	return filepath.Dir(path), err
}

// Start starts the servers, creating them in a new directory, and waits until a commit is
// confirmed by a standby. ctx bounds only the start. The caller must call Close or Remove.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	options.SharedBuffersBytes = cmp.Or(options.SharedBuffersBytes, defaultSharedBuffersBytes)
	cluster := &Cluster{options: options}
	err := cluster.prepareDirectory()
	if err == nil {
		err = cluster.startServers(ctx)
	}
	if err != nil {
		cluster.Close()
		return nil, fmt.Errorf("start PostgreSQL: %w", err)
	}
	return cluster, nil
}

func (c *Cluster) prepareDirectory() (err error) {
	if c.programDirectory, err = FindPrograms(); err != nil {
		return err
	}
	if c.account, err = findAccount(); err != nil {
		return err
	}
	if c.options.Directory, err = filepath.Abs(c.options.Directory); err != nil {
		return err
	}
	if err := os.MkdirAll(c.options.Directory, 0o711); err != nil {
		return err
	}
	content, err := os.ReadFile(c.getPath(layoutFileName))
	if errors.Is(err, fs.ErrNotExist) {
		c.layout.Password = rand.Text()
		c.layout.DataDirectory, err = c.account.createDataDirectory(c.getPath("data"))
	} else if err == nil {
		err = json.Unmarshal(content, &c.layout)
	}
	if err != nil {
		return err
	}
	for index := range serverCount {
		if c.layout.Ports[index] == 0 && c.options.BasePort != 0 {
			c.layout.Ports[index] = c.options.BasePort + index
		}
		port, err := devcluster.ReservePort(c.layout.Ports[index])
		if err != nil {
			return err
		}
		c.layout.Ports[index] = port.Number
		name := fmt.Sprint("postgres_", index+1)
		c.Servers = append(c.Servers, &Server{
			Name: name, Address: port.Address, LogPath: c.getPath(name + ".log"),
			DataDirectory: filepath.Join(c.layout.DataDirectory, name), cluster: c, port: port,
		})
	}
	if content, err = json.Marshal(c.layout); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(c.getPath(layoutFileName), content, 0o600),
		os.WriteFile(c.getPath(passwordFileName),
			fmt.Appendf(nil, "*:*:*:%s:%s\n", roleName, c.layout.Password), 0o600))
}

func (c *Cluster) startServers(ctx context.Context) error {
	c.primary = c.Servers[0]
	for _, server := range c.Servers {
		if server.hasFile("PG_VERSION") && !server.hasFile(standbyFileName) && !server.hasFile(deposedFileName) {
			c.primary = server
		}
	}
	if !c.primary.hasFile("PG_VERSION") {
		if err := c.primary.initialize(ctx); err != nil {
			return err
		}
	}
	if err := c.primary.Start(ctx); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, standby := range c.GetStandbys() {
		group.Go(func() error {
			if standby.hasFile(standbyFileName) {
				return standby.Start(groupContext)
			}
			return standby.Rebuild(groupContext)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.primary.waitUntil(ctx,
		"SELECT count(*) > 0 FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'")
}

// GetURL returns the URL of all servers. It names a password file instead of the password.
func (c *Cluster) GetURL() string {
	addresses := make([]string, len(c.Servers))
	for index, server := range c.Servers {
		addresses[index] = server.Address
	}
	return c.formatURL(strings.Join(addresses, ",")) + "&target_session_attrs=read-write"
}

func (c *Cluster) formatURL(hosts string) string {
	path := strings.ReplaceAll(url.QueryEscape(c.getPath(passwordFileName)), "+", "%20")
	return fmt.Sprintf("postgres://%s@%s/postgres?sslmode=disable&passfile=%s", roleName, hosts, path)
}

// GetPrimary returns the server that was created or last promoted as the primary.
func (c *Cluster) GetPrimary() *Server { return c.primary }

// GetStandbys returns the other servers, including stopped and deposed ones.
func (c *Cluster) GetStandbys() (standbys []*Server) {
	for _, server := range c.Servers {
		if server != c.primary {
			standbys = append(standbys, server)
		}
	}
	return standbys
}

// Promote fails over without losing a confirmed commit. Both standbys must be running. It
// disconnects them from the primary, promotes the one that has received more, and makes the other
// its standby. The old primary, which may be running, can confirm no commit afterwards. It needs
// Rebuild to become a standby.
func (c *Cluster) Promote(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	standbys := c.GetStandbys()
	var received [serverCount - 1]int64
	for index, standby := range standbys {
		if err := standby.setPrimary(ctx, ""); err != nil {
			return err
		}
		if err := standby.waitUntil(ctx, "SELECT current_setting('primary_conninfo') = '' AND NOT EXISTS (SELECT "+
			"FROM pg_stat_wal_receiver)"); err != nil {
			return err
		}
		// After a restart, neither position covers the WAL on the disk until all of it has been replayed.
		if err := standby.waitUntil(ctx, "SELECT EXISTS (SELECT FROM pg_stat_activity "+
			"WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval')"); err != nil {
			return err
		}
		const query = "SELECT (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint"
		if err := standby.Query(ctx, query, &received[index]); err != nil {
			return err
		}
	}
	promoted, remaining := standbys[0], standbys[1]
	if received[1] > received[0] {
		promoted, remaining = remaining, promoted
	}
	if err := c.PromoteUnchecked(ctx, promoted); err != nil {
		return err
	}
	return remaining.FollowPrimary(ctx)
}

// PromoteUnchecked makes a running standby the primary, even if it lacks confirmed commits. The
// other servers need Rebuild to become its standbys.
func (c *Cluster) PromoteUnchecked(ctx context.Context, promoted *Server) error {
	if err := c.account.writeFile(filepath.Join(c.primary.DataDirectory, deposedFileName), ""); err != nil {
		return err
	}
	if err := promoted.Query(ctx, "SELECT pg_promote(false)"); err != nil {
		return err
	}
	if err := promoted.waitUntil(ctx, "SELECT NOT pg_is_in_recovery()"); err != nil {
		return err
	}
	c.primary = promoted
	return nil
}

// GetPorts returns the port of each server.
func (c *Cluster) GetPorts() []int { return c.layout.Ports[:] }

// Close stops the servers and releases the ports. It keeps the data.
func (c *Cluster) Close() { c.stop(fastShutdown) }

func (c *Cluster) stop(signal os.Signal) {
	// The standbys need the primary's last checkpoint record for theirs.
	if c.primary != nil {
		c.primary.stop(signal)
	}
	var group sync.WaitGroup
	for _, server := range c.Servers {
		group.Go(func() {
			server.stop(signal)
			server.port.Release()
		})
	}
	group.Wait()
}

// Remove stops the servers, and removes the directory and the data.
func (c *Cluster) Remove() error {
	c.stop(immediateShutdown)
	return errors.Join(os.RemoveAll(c.layout.DataDirectory), os.RemoveAll(c.options.Directory))
}

func (c *Cluster) getPath(name string) string { return filepath.Join(c.options.Directory, name) }
