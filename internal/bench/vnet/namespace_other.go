//go:build !linux

package vnet

import (
	"errors"
	"os"
)

func createNamespace() (*os.File, error) { return nil, errors.New("network namespaces need Linux") }

func createTunnel(string) (*os.File, error) { return nil, errors.New("TUN devices need Linux") }
