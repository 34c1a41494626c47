package devcluster

import (
	"encoding/csv"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
)

const logDirectoryName = "logs"

// GetProcessName returns the name of the process with the given number, from 1.
func GetProcessName(role Role, number int) string { return fmt.Sprintf("%s-%d", role, number) }

func (c *Cluster) createProcesses() error {
	// The API ports come first, so that the first node has the base port.
	for index := range c.options.NodeCount {
		if _, err := c.reserveAddress(GetProcessName(RoleNode, index+1), mainListener); err != nil {
			return err
		}
	}
	// Every store's command names all peers, so all addresses are chosen first.
	for range c.layout.StoreCount {
		store, err := c.createProcess(RoleStore, len(c.Stores))
		if err != nil {
			return err
		}
		c.Stores = append(c.Stores, store)
		c.StoreAddresses = append(c.StoreAddresses, c.getAdvertisedAddress(store.Name, store.Address))
	}
	for index, store := range c.Stores {
		c.setStoreCommand(store, c.StoreAddresses[index])
		if c.options.ZoneCount > 0 {
			store.Command = append(store.Command, "--zone",
				"zone-"+strconv.Itoa(index*c.options.ZoneCount/len(c.Stores)))
		}
	}
	for range c.options.NodeCount {
		if err := c.createNode(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(c.getPath(logDirectoryName), 0o700); err != nil {
		return err
	}
	return c.saveLayout()
}

// AddStore appends an empty store that is not started and not a member. It is not saved for the
// next use of the directory.
func (c *Cluster) AddStore() (*Process, error) {
	store, err := c.createProcess(RoleStore, len(c.Stores))
	if err != nil {
		return nil, err
	}
	c.setStoreCommand(store, c.getAdvertisedAddress(store.Name, store.Address))
	c.Stores = append(c.Stores, store)
	return store, nil
}

func (c *Cluster) createNode() error {
	node, err := c.createProcess(RoleNode, len(c.Nodes))
	if err != nil {
		return err
	}
	node.Command = append(node.Command, "--stores", strings.Join(c.StoreAddresses, ","))
	if c.options.ServesRESP {
		if node.RESPAddress, err = c.reserveAddress(node.Name, "resp"); err != nil {
			return err
		}
		node.Command = append(node.Command, "--resp-listen", node.RESPAddress)
	}
	node.Command = append(node.Command, c.options.NodeFlags...)
	c.Nodes = append(c.Nodes, node)
	return nil
}

// createProcess returns a process with the flags that both roles share.
func (c *Cluster) createProcess(role Role, index int) (*Process, error) {
	name := GetProcessName(role, index+1)
	address, err := c.reserveAddress(name, mainListener)
	if err != nil {
		return nil, err
	}
	adminAddress, err := c.reserveAddress(name, "admin")
	if err != nil {
		return nil, err
	}
	command := []string{
		c.options.Binary, string(role), "--name", name, "--listen", address, "--admin-listen", adminAddress,
	}
	_, launcher := c.getHost(name)
	return &Process{
		Launcher:     launcher,
		Name:         name,
		Role:         role,
		Address:      address,
		AdminAddress: adminAddress,
		LogPath:      c.getPath(logDirectoryName, name+".log"),
		Command:      append(command, c.getTLSFlags()...),
		Environment:  slices.Clone(c.options.Environment),
		cluster:      c,
	}, nil
}

func (c *Cluster) setStoreCommand(store *Process, advertised string) {
	if advertised != store.Address {
		store.Command = append(store.Command, "--advertise", advertised)
	}
	if c.options.PostgresURL != "" {
		store.Command = append(store.Command, "--backend", "postgres", "--postgres-url", c.options.PostgresURL)
	} else {
		store.DataDirectory = c.getPath(store.Name)
		// A user's shell may run this command with another backend in its environment.
		store.Command = append(store.Command, "--backend", BackendBundled)
		store.Command = append(store.Command, "--data-dir", store.DataDirectory, "--peers",
			strings.Join(c.StoreAddresses, ","))
		if c.options.StoreMemoryBytes != 0 {
			store.Command = append(store.Command, "--memory",
				strconv.FormatInt(c.options.StoreMemoryBytes>>20, 10)+"MiB")
		}
	}
	store.Command = append(store.Command, c.options.StoreFlags...)
}

func (c *Cluster) getTLSFlags() []string {
	if c.options.TLSDirectory == "" {
		return nil
	}
	return []string{"--tls-dir", c.options.TLSDirectory}
}

func (c *Cluster) getAdvertisedAddress(name, listenAddress string) string {
	if c.options.Advertise == nil {
		return listenAddress
	}
	return c.options.Advertise(name, listenAddress)
}

// reserveAddress returns the address of a listener, whose port it reserves at the first call.
func (c *Cluster) reserveAddress(name, listener string) (string, error) {
	key := name + "/" + listener
	if c.ports[key] == nil {
		port, err := ReservePort(c.layout.assignPort(key))
		if err != nil {
			return "", fmt.Errorf("%s: %w", name, err)
		}
		c.ports[key], c.layout.Ports[key] = port, port.Number
	}
	host, _ := c.getHost(name)
	return net.JoinHostPort(host, strconv.Itoa(c.ports[key].Number)), nil
}

func (c *Cluster) getHost(name string) (host string, launcher []string) {
	if c.options.GetHost == nil {
		return loopbackHost, nil
	}
	return c.options.GetHost(name)
}

func (c *Cluster) releasePorts() {
	for _, port := range c.ports {
		port.Release()
	}
}

// formatList returns the value of a list flag, which is one CSV record.
func formatList(elements []string) string {
	var record strings.Builder
	_ = csv.NewWriter(&record).WriteAll([][]string{elements})
	return strings.TrimSuffix(record.String(), "\n")
}
