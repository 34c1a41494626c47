// Package vnet gives each process its own network namespace, routed through the namespace of the
// calling process, so that all packets of one process can be dropped, delayed or limited. It needs Linux,
// iproute2 and util-linux, and root or unprivileged user namespaces. Nothing outlives the calling process.
package vnet

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

const (
	// 198.18.0.0/15 is reserved for benchmarks.
	routerAddress = "198.18.255.254"
	// Every link end has this address. Static neighbor entries avoid the kernel's limit of 1,024
	// learned ones over all namespaces.
	hardwareAddress = "02:00:00:00:00:01"
	// mtu equals that of the loopback interface, as far as a veth link allows.
	mtu = 65535
)

// isPrivate reports whether no interface is up, as in a new namespace.
func isPrivate() bool {
	interfaces, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
}

// EnterPrivateNamespace returns nil in a new network namespace. Elsewhere it replaces this process
// with the same command line in one, and returns only on failure.
func EnterPrivateNamespace() error {
	if isPrivate() {
		return nil
	}
	var path string
	for _, program := range []string{"ip", "nsenter", "unshare"} {
		var err error
		if path, err = exec.LookPath(program); err != nil {
			return fmt.Errorf("network namespaces need Linux with iproute2 and util-linux: %w", err)
		}
	}
	arguments := []string{"unshare", "--net"}
	if os.Geteuid() != 0 {
		arguments = append(arguments, "--user", "--map-root-user")
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(path, slices.Concat(arguments, []string{binary}, os.Args[1:]), os.Environ())
}

// Host is one namespace.
type Host struct {
	Address string
	// Launcher, put before a command, runs it in the namespace with the same PID.
	Launcher []string

	index     int
	namespace *os.File
	// routerLink is the name of the link to the host in the namespace of the calling process.
	routerLink string
	// delayLine is nil until SetDelay.
	delayLine *delayLine
}

// Network is a set of hosts by name.
type Network map[string]*Host

// New creates one host per name. It must follow EnterPrivateNamespace, and refuses to change a
// namespace that is in use.
func New(names []string) (Network, error) {
	if !isPrivate() {
		return nil, errors.New("the network namespace has interfaces that are up, expected a new one")
	}
	if err := runIP(nil, "link set lo up\naddress add "+routerAddress+"/32 dev lo\n"); err != nil {
		return nil, err
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return nil, err
	}
	network := Network{}
	for index, name := range names {
		if err := network.addHost(name, index); err != nil {
			network.Close()
			return nil, fmt.Errorf("create the network namespace of %s: %w", name, err)
		}
	}
	return network, nil
}

func (n Network) addHost(name string, index int) error {
	namespace, err := createNamespace()
	if err != nil {
		return err
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
	host := &Host{
		Address:    fmt.Sprintf("198.18.%d.%d", index/250, index%250+1),
		Launcher:   []string{"nsenter", "--net=" + path},
		index:      index,
		namespace:  namespace,
		routerLink: fmt.Sprint("host", index),
	}
	n[name] = host
	replacer := strings.NewReplacer("LINK", host.routerLink, "MAC", hardwareAddress, "MTU", fmt.Sprint(mtu),
		"HOST", host.Address, "ROUTER", routerAddress, "NAMESPACE", path)
	err = runIP(nil,
		replacer.Replace(`link add LINK address MAC mtu MTU type veth peer name eth0 address MAC mtu MTU netns NAMESPACE
link set LINK addrgenmode none
link set LINK up
route add HOST/32 dev LINK src ROUTER
neighbor add HOST lladdr MAC dev LINK nud permanent
`))
	if err != nil {
		return err
	}
	return runIP(host.Launcher, replacer.Replace(`link set lo up
link set eth0 addrgenmode none
link set eth0 up
address add HOST/16 dev eth0 noprefixroute
route add default via ROUTER dev eth0 onlink
neighbor add ROUTER lladdr MAC dev eth0 nud permanent
`))
}

// SetPartitioned starts or ends the silent loss of every packet from and to the named host.
func (n Network) SetPartitioned(name string, isPartitioned bool) error {
	verb := "delete"
	if isPartitioned {
		verb = "add"
	}
	return runIP(nil, fmt.Sprintf("rule %[1]s from %[2]s priority 1 blackhole\n"+
		"rule %[1]s to %[2]s priority 1 blackhole\n", verb, n[name].Address))
}

// SetLoss drops share of the packets from and to the named host, at random. It needs nftables.
func (n Network) SetLoss(name string, share float64) error {
	script := strings.NewReplacer("TABLE", n[name].routerLink, "HOST", n[name].Address,
		"LIMIT", fmt.Sprint(uint32(share*math.MaxUint32))).Replace(`add table ip TABLE
add chain ip TABLE loss { type filter hook forward priority 0; }
flush chain ip TABLE loss
add rule ip TABLE loss ip saddr HOST meta random < LIMIT drop
add rule ip TABLE loss ip daddr HOST meta random < LIMIT drop
`)
	return runScript([]string{"nft", "-f", "-"}, script)
}

// LimitLinks limits each direction of each host's link to megabits per second. Like a switch port with a
// deep buffer, a link queues up to 200 ms of packets, in arrival order.
func (n Network) LimitLinks(megabits int) error {
	const script = "qdisc add dev %s root tbf rate %dmbit burst 128k latency 200ms\n"
	for name, host := range n {
		if err := errors.Join(
			runBatch(nil, "tc", fmt.Sprintf(script, host.routerLink, megabits)),
			runBatch(host.Launcher, "tc", fmt.Sprintf(script, "eth0", megabits)),
		); err != nil {
			return fmt.Errorf("limit the link of %s: %w", name, err)
		}
	}
	return nil
}

// Close releases the namespaces, each of which ends with its last process.
func (n Network) Close() {
	for _, host := range n {
		_ = host.namespace.Close()
		if host.delayLine != nil {
			_ = host.delayLine.tunnel.Close()
		}
	}
}

func runIP(launcher []string, script string) error { return runBatch(launcher, "ip", script) }

// runBatch passes script to a program of iproute2.
func runBatch(launcher []string, program, script string) error {
	return runScript(slices.Concat(launcher, []string{program, "-batch", "-"}), script)
}

func runScript(arguments []string, script string) error {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, strings.TrimSpace(string(output)))
	}
	return nil
}
