//go:build unix

package test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

type manifestProbe struct {
	HTTPGet struct{ Path, Port, Scheme string } `yaml:"httpGet"`
}

type manifestContainer struct {
	Args  []string
	Env   []struct{ Name, Value string }
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Startup   manifestProbe `yaml:"startupProbe"`
	Liveness  manifestProbe `yaml:"livenessProbe"`
	Readiness manifestProbe `yaml:"readinessProbe"`
}

// localPod is a container of deploy/kubernetes.yml that runs as a process with ports of its own.
type localPod struct {
	manifestContainer
	name  string
	ports map[string]*devcluster.Port
	child *devcluster.Child
}

// loadPods returns the replicas of each workload of the manifest, in its order.
func loadPods(t *testing.T) (pods []*localPod) {
	content, err := os.ReadFile("../deploy/kubernetes.yml")
	require.NoError(t, err)
	for decoder := yaml.NewDecoder(strings.NewReader(string(content))); ; {
		var object struct {
			Kind     string
			Metadata struct{ Name string }
			Spec     struct {
				Replicas int
				Template struct {
					Spec struct{ Containers []manifestContainer }
				}
			}
		}
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			return pods
		}
		require.NoError(t, err)
		if object.Kind == "DaemonSet" {
			object.Spec.Replicas = 1
		}
		for index := range object.Spec.Replicas {
			pod := &localPod{
				manifestContainer: object.Spec.Template.Spec.Containers[0],
				name:              fmt.Sprintf("%s-%d", object.Metadata.Name, index),
				ports:             map[string]*devcluster.Port{},
			}
			for _, port := range pod.Ports {
				pod.ports[port.Name] = reservePortOnAllAddresses(t)
			}
			pods = append(pods, pod)
		}
	}
}

// getEnvironment returns the container's variables with local paths, and local addresses of stores.
func (p *localPod) getEnvironment(directory string, stores []*localPod) []string {
	replacements := []string{"/etc/seqkv", directory, "/var/lib/seqkv", filepath.Join(directory, p.name)}
	for _, store := range stores {
		replacements = append(replacements, store.name+".seqkv-store:7500", store.ports["store"].Address)
	}
	for _, port := range p.Ports {
		replacements = append(replacements, ":"+strconv.Itoa(port.Number), ":"+strconv.Itoa(p.ports[port.Name].Number))
	}
	var environment []string
	for _, variable := range p.Env {
		value := strings.ReplaceAll(variable.Value, "$(SEQKV_NAME)", p.name)
		environment = append(environment, variable.Name+"="+strings.NewReplacer(replacements...).Replace(value))
	}
	return append(environment, "SEQKV_NAME="+p.name)
}

// waitForProbe calls probe as the kubelet does: without a token and without verifying the certificate.
func (p *localPod) waitForProbe(t *testing.T, probe manifestProbe, expectedStatus int) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
	}}
	url := strings.ToLower(probe.HTTPGet.Scheme) + "://" + p.ports[probe.HTTPGet.Port].Address + probe.HTTPGet.Path
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != expectedStatus {
			return fmt.Errorf("%s of %s answers %d, expected %d", url, p.name, response.StatusCode, expectedStatus)
		}
		return nil
	}))
}

// TestKubernetesProbes requires that, while one store is down, the others fail readiness, which
// exhausts the disruption budget, but pass liveness and serve, and that the archiver continues.
func TestKubernetesProbes(t *testing.T) {
	t.Parallel()
	directory, pods := createDirectory(t), loadPods(t)
	stores, nodes, archiver, relay := pods[:3], pods[3:5], pods[5], pods[6]
	runCommand := func(environment []string, arguments ...string) string {
		output, err := devcluster.NewCommand(append([]string{getBinary(t)}, arguments...), environment).Output()
		require.NoError(t, err, arguments)
		return strings.TrimSpace(string(output))
	}
	startPod := func(pod *localPod) {
		command := devcluster.NewCommand(append([]string{getBinary(t)}, pod.Args...),
			pod.getEnvironment(directory, stores))
		var err error
		pod.child, err = devcluster.StartChild(command, filepath.Join(directory, pod.name+".log"))
		require.NoError(t, err)
		t.Cleanup(pod.child.Kill)
	}
	waitForAllReady := func() {
		for _, pod := range pods {
			pod.waitForProbe(t, pod.Readiness, http.StatusOK)
		}
	}
	tlsDirectory := filepath.Join(directory, "tls")
	runCommand(nil, "certs", "--tls-dir", tlsDirectory)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "tokens"), 0o700))
	token := runCommand(nil, "token", "read-write", "--tokens", filepath.Join(directory, "tokens", "tokens"))
	for _, pod := range slices.Concat(stores, nodes, []*localPod{relay}) {
		startPod(pod)
	}
	var addresses []string
	for _, store := range stores {
		store.waitForProbe(t, store.Startup, http.StatusOK)
		addresses = append(addresses, store.ports["store"].Address)
	}
	runCommand(stores[0].getEnvironment(directory, stores), "init", "--stores", strings.Join(addresses, ","))
	for _, store := range stores {
		store.waitForProbe(t, store.Readiness, http.StatusOK)
	}
	// The kubelet would have restarted it until now.
	startPod(archiver)
	waitForAllReady()

	stores[0].child.Kill()
	for _, store := range stores[1:] {
		store.waitForProbe(t, store.Readiness, http.StatusServiceUnavailable)
		store.waitForProbe(t, store.Liveness, http.StatusOK)
	}
	relay.waitForProbe(t, relay.Liveness, http.StatusOK)
	relay.waitForProbe(t, relay.Readiness, http.StatusOK)
	for _, node := range nodes {
		node.waitForProbe(t, node.Liveness, http.StatusOK)
		node.waitForProbe(t, node.Readiness, http.StatusOK)
		runCommand([]string{"SEQKV_TOKEN=" + token, "SEQKV_TLS_DIR=" + tlsDirectory},
			"put", "key", "value", "--endpoint", node.ports["api"].Address)
	}
	startPod(stores[0])
	waitForAllReady()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		return devcluster.NewCommand([]string{getBinary(t), "restore", "--verify-only", "--until-version", "2",
			"--from", filepath.Join(directory, archiver.name, "archive")}, nil).Run()
	}), "the archive must have both commits")
	runCommand(stores[0].getEnvironment(directory, stores),
		"cluster", "can-stop", stores[1].name, "--wait", "45s", "--stores", strings.Join(addresses, ","))
}

// reservePortOnAllAddresses skips the ports that are in use on any address, because a pod listens on all of them.
func reservePortOnAllAddresses(t *testing.T) *devcluster.Port {
	for {
		port, err := devcluster.ReservePort(0)
		require.NoError(t, err)
		t.Cleanup(port.Release)
		listener, err := net.Listen("tcp", ":"+strconv.Itoa(port.Number))
		if !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			require.NoError(t, listener.Close())
			return port
		}
	}
}
