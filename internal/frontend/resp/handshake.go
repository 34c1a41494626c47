package resp

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/seqkv/seqkv/internal/buildinfo"
	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// redisVersion is the Redis release whose replies the subset follows. Clients select features by it.
	redisVersion = "7.2.0"
	// maxClientNameBytes limits the name that a connection keeps.
	maxClientNameBytes = 256
	// backgroundUser is the user name that gives a connection background priority. Every Redis client can send it.
	backgroundUser = "background"
)

// configValues has the settings that stock tools ask for.
var configValues = map[string]string{"appendonly": "yes", "appendfsync": "always", "save": "", "databases": "1"}

// authenticate makes token that of the connection. A refused token leaves the previous one in effect.
func (c *connection) authenticate(user, token []byte) error {
	session := c.server.gateway.NewSession(string(token), c.conn.RemoteAddr().String())
	if _, err := session.GetPrincipal(); err != nil {
		return redisError("WRONGPASS unknown token")
	}
	session.Background = string(user) == backgroundUser
	c.session.CloseWatches()
	c.session = session
	c.setAuthenticated()
	return nil
}

// serveAuth serves "AUTH [user] token". Any user but backgroundUser is ignored. Like Redis, a node without tokens
// accepts any token only in the form with a user.
func (c *connection) serveAuth(arguments [][]byte) error {
	if len(arguments) == 1 && c.server.gateway.Policy.Tokens == nil {
		return redisError("ERR AUTH <password> called without any password configured for the default user. " +
			"Are you sure your configuration is correct?")
	}
	var user []byte
	if len(arguments) == 2 {
		user = arguments[0]
	}
	err := c.authenticate(user, arguments[len(arguments)-1])
	if err == nil {
		c.replies.writeStatus("OK")
	}
	return err
}

func (c *connection) setName(name []byte) error {
	if len(name) > maxClientNameBytes {
		return txn.ErrInvalidArgument.Withf("client name has %d bytes, limit is %d", len(name), maxClientNameBytes)
	}
	c.name = bytes.Clone(name)
	return nil
}

// serveHello serves "HELLO [2|3 [AUTH user token] [SETNAME name]]".
func (c *connection) serveHello(arguments [][]byte) error {
	isRESP3 := c.replies.isRESP3
	if len(arguments) > 0 {
		if version := string(arguments[0]); version != "2" && version != "3" {
			return redisError("NOPROTO unsupported protocol version")
		}
		isRESP3, arguments = arguments[0][0] == '3', arguments[1:]
	}
	for len(arguments) > 0 {
		var err error
		switch option := strings.ToUpper(string(arguments[0])); {
		case option == "AUTH" && len(arguments) > 2:
			err, arguments = c.authenticate(arguments[1], arguments[2]), arguments[3:]
		case option == "SETNAME" && len(arguments) > 1:
			err, arguments = c.setName(arguments[1]), arguments[2:]
		default:
			err = rediscommand.ErrSyntax
		}
		if err != nil {
			return err
		}
	}
	if !c.isAuthenticated {
		return errNoAuth
	}
	reply, protocolVersion := &c.replies, int64(2)
	reply.isRESP3 = isRESP3
	if isRESP3 {
		protocolVersion = 3
	}
	reply.writeMapHeader(7)
	for _, text := range []string{"server", "seqkv", "version", redisVersion, "proto"} {
		reply.writeString(text)
	}
	reply.writeInteger(protocolVersion)
	reply.writeString("id")
	reply.writeInteger(c.id)
	for _, text := range []string{"mode", "standalone", "role", "master", "modules"} {
		reply.writeString(text)
	}
	reply.writeArrayHeader(0)
	return nil
}

func (c *connection) serveQuit([][]byte) error {
	c.isQuitting = true
	c.replies.writeStatus("OK")
	return nil
}

func (c *connection) serveClient(arguments [][]byte) error {
	switch subcommand := strings.ToUpper(string(arguments[0])); {
	case subcommand == "SETNAME" && len(arguments) == 2:
		if err := c.setName(arguments[1]); err != nil {
			return err
		}
		c.replies.writeStatus("OK")
	case subcommand == "SETINFO" && len(arguments) == 3:
		c.replies.writeStatus("OK")
	case subcommand == "GETNAME" && len(arguments) == 1:
		c.replies.writeOptionalBulk(c.name, len(c.name) > 0)
	case subcommand == "ID" && len(arguments) == 1:
		c.replies.writeInteger(c.id)
	default:
		return txn.ErrInvalidArgument.Withf("unknown subcommand %.64q or wrong number of arguments; "+
			"CLIENT supports SETNAME, GETNAME, SETINFO and ID", arguments[0])
	}
	return nil
}

func (c *connection) serveSelect(arguments [][]byte) error {
	if string(arguments[0]) != "0" {
		return redisError("ERR DB index is out of range")
	}
	c.replies.writeStatus("OK")
	return nil
}

// serveInfo has the fields that clients check before they use a connection.
func (c *connection) serveInfo([][]byte) error {
	c.replies.writeString(fmt.Sprintf("# Server\r\nredis_version:%s\r\nredis_mode:standalone\r\nserver_name:seqkv\r\n"+
		"seqkv_version:%s\r\n\r\n# Persistence\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n\r\n"+
		"# Cluster\r\ncluster_enabled:0\r\n", redisVersion, buildinfo.GetVersion()))
	return nil
}

func (c *connection) serveConfig(arguments [][]byte) error {
	if !bytes.EqualFold(arguments[0], []byte("GET")) {
		return txn.ErrInvalidArgument.Withf("unknown subcommand %.64q; CONFIG supports only GET", arguments[0])
	}
	var texts []string
	for _, name := range arguments[1:] {
		if value, ok := configValues[strings.ToLower(string(name))]; ok {
			texts = append(texts, string(name), value)
		}
	}
	c.replies.writeMapHeader(len(texts) / 2)
	for _, text := range texts {
		c.replies.writeString(text)
	}
	return nil
}
