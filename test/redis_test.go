//go:build unix

package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// redisCounter checks the replies about one key that clients only increment. Redis commands have no
// transaction ID, so package history cannot check them.
type redisCounter struct {
	key   string
	mutex sync.Mutex
	// acknowledged has the result of each acknowledged increment, and highest the highest value in any reply.
	acknowledged map[int]bool
	highest      int
	// unknownCount counts the increments that may have committed without a reply.
	unknownCount int
}

// runOperation checks the value that operation returns against the replies that preceded its start.
func (c *redisCounter) runOperation(t *testing.T, delta int, operation func() (int, error)) {
	c.mutex.Lock()
	lowest := c.highest + delta
	c.mutex.Unlock()
	value, err := operation()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		if !errors.Is(err, errRedisNoEffect) {
			c.unknownCount += delta
		}
		return
	}
	assert.GreaterOrEqual(t, value, lowest, "%s is stale", c.key)
	c.highest = max(c.highest, value)
	if delta > 0 {
		assert.False(t, c.acknowledged[value], "two increments of %s returned %d", c.key, value)
		c.acknowledged[value] = true
	}
}

var errRedisNoEffect = errors.New("the command had no effect")

// redisConnection sends inline commands whose replies have no line break in a value.
type redisConnection struct {
	net.Conn
	reader *bufio.Reader
	// err ends the use of the connection.
	err error
}

// call sends commands together and returns the last scalar of the last reply as a number. A null value is 0.
func (c *redisConnection) call(commands ...string) (number int, err error) {
	if c.err == nil {
		_, c.err = c.Write([]byte(strings.Join(commands, "\r\n") + "\r\n"))
	}
	for remaining := len(commands); remaining > 0 && c.err == nil; remaining-- {
		var line string
		line, c.err = c.reader.ReadString('\n')
		switch line, number, err = strings.TrimSpace(line), 0, nil; {
		case strings.HasPrefix(line, "-OUTCOME_UNKNOWN"):
			err = errors.New(line)
		case strings.HasPrefix(line, "-"), line == "*-1":
			err = errRedisNoEffect
		case line == "$-1":
		case strings.HasPrefix(line, "$"):
			remaining++
		case strings.HasPrefix(line, "*"):
			length, _ := strconv.Atoi(line[1:])
			remaining += length
		default:
			number, _ = strconv.Atoi(strings.TrimPrefix(line, ":"))
		}
	}
	if c.err != nil {
		return 0, c.err
	}
	return number, err
}

// incrementWatched increments key with a read and a conditional write.
func (c *redisConnection) incrementWatched(key string) (int, error) {
	value, err := c.call("WATCH "+key, "GET "+key)
	if err != nil {
		_, _ = c.call("UNWATCH")
		return 0, errRedisNoEffect
	}
	_, err = c.call("MULTI", fmt.Sprint("SET ", key, " ", value+1), "EXEC")
	return value + 1, err
}

// runRedisCommands uses one connection to address until it fails or ctx ends.
func runRedisCommands(ctx context.Context, t *testing.T, address string, counters []*redisCounter) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	for c := (&redisConnection{Conn: conn, reader: bufio.NewReader(conn)}); c.err == nil && ctx.Err() == nil; {
		c.err = c.SetDeadline(time.Now().Add(harness.RecoveryTimeout))
		counter := counters[rand.N(len(counters))]
		increment, get := "INCR "+counter.key, "GET "+counter.key
		switch rand.N(5) {
		case 0:
			counter.runOperation(t, 0, func() (int, error) { return c.call(get) })
		case 1:
			counter.runOperation(t, 1, func() (int, error) { return c.call(increment) })
		case 2:
			counter.runOperation(t, 1, func() (int, error) { return c.call("SET other 1", get, increment) })
		case 3:
			counter.runOperation(t, 1, func() (int, error) { return c.call("MULTI", increment, get, "EXEC") })
		default:
			counter.runOperation(t, 1, func() (int, error) { return c.incrementWatched(counter.key) })
		}
		time.Sleep(rand.N(5 * time.Millisecond))
	}
}

// TestRedisCommandsUnderFaults requires fresh replies, that each acknowledged increment applies exactly once,
// and that an error other than OUTCOME_UNKNOWN has no effect.
func TestRedisCommandsUnderFaults(t *testing.T) {
	t.Parallel()
	const counterCount, connectionsPerNode = 8, 4
	cluster, catalog := layouts["three"](t)
	var counters []*redisCounter
	for index := range counterCount {
		counters = append(counters, &redisCounter{key: fmt.Sprint("counter/", index), acknowledged: map[int]bool{}})
	}
	ctx, cancel := context.WithCancel(t.Context())
	var connections sync.WaitGroup
	stop := func() { cancel(); connections.Wait() }
	defer stop()
	for index := range connectionsPerNode * len(cluster.Nodes) {
		address := cluster.Nodes[index%len(cluster.Nodes)].RESPAddress
		connections.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				runRedisCommands(ctx, t, address, counters)
			}
		})
	}
	injector := harness.NewInjector(cluster, 1)
	require.NoError(t, injector.RunRound(t.Context(), harness.Kill.WithTarget(faultplan.Sequencer)))
	for range shortRoundCount {
		require.NoError(t, injector.RunRound(t.Context(), injector.PickFaults(catalog)...))
	}
	stop()
	t.Logf("faults %v", injector.Counts)
	for _, counter := range counters {
		final, err := strconv.Atoi(read(t, cluster.Clients[0], counter.key).Items[0].Value)
		require.NoError(t, err)
		t.Logf("%s is %d after %d acknowledged and %d unknown increments",
			counter.key, final, len(counter.acknowledged), counter.unknownCount)
		require.GreaterOrEqual(t, final, counter.highest)
		require.LessOrEqual(t, final, len(counter.acknowledged)+counter.unknownCount)
	}
}

// The previous release cannot decode an add with a TTL, so a node may send one only after the finalization.
func TestIncrementWithExpireAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, getOptions := range releaseLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkIncrementWithExpire(t, getOptions(t))
		})
	}
}

func checkIncrementWithExpire(t *testing.T, options devcluster.Options) {
	options.ServesRESP = true
	c := startMixedLayout(t, options)
	c.writeRows()
	var last history.Item
	increment := func(expectedValue int) {
		require.NoError(t, harness.WaitForCommits(t.Context(), c.Clients))
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			conn, err := net.Dial("tcp", c.Nodes[0].RESPAddress)
			require.NoError(t, err)
			defer conn.Close()
			connection := &redisConnection{Conn: conn, reader: bufio.NewReader(conn)}
			_, err = connection.call("MULTI", "INCR n", fmt.Sprint("EXPIRE n ", 10_000*expectedValue), "EXEC")
			return err
		}))
		item := read(t, c.Clients[1], "n").Items[0]
		require.Equal(t, fmt.Sprint(expectedValue), item.Value)
		require.Greater(t, item.ExpireTime, last.ExpireTime)
		last = item
	}
	c.swapBinary(c.newBinary, c.Nodes[0])
	increment(1)
	c.reopenWith(c.newBinary)
	c.waitUntilFinalized()
	increment(2)
	c.reopenWith(c.newBinary)
	require.Equal(t, last, read(t, c.Clients[1], "n").Items[0])
}
