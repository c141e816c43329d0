package tidelock

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

// Config describes a cluster, and how patient to be with it. LoadConfig, ConfigAt and
// ConfigFromEnvironment each fill it in.
type Config struct {
	Sequencers []string // Their client addresses, as host:port. A name may have several addresses.
	Proxies    []string // Theirs, if the cluster has any.
	// Deprecated: both are ignored, since the cluster tells its members and cuts a long wait short.
	Replicas int
	MaxWait  time.Duration
	// When the file is replaced, the client moves to the new key and keeps its leases.
	KeyFile string
	// The zone that this client runs in, by default TIDELOCK_ZONE. It prefers that zone's frontends.
	Zone string

	// A call is retried for this long, and takes effect at most once however often it is sent.
	RetryFor time.Duration
	// Then the client asks the service to settle it: to give its result, or to bar it for ever
	// (ErrNotExecuted). If that too has no answer for this long, the call ends as ErrUnknown.
	ResolveFor time.Duration

	// OnWarning is told when the client refuses a replaced key file, and goes on with its old key.
	// If it is nil, the warning goes to the standard logger.
	OnWarning func(error)
}

func defaultConfig() Config {
	return Config{RetryFor: 5 * time.Second, ResolveFor: 5 * time.Second}
}

// ConfigAt needs no file. It takes the host:port of any sequencer or proxy, or several with commas between,
// and the client learns the other servers from the cluster. An empty keyFile stands for TIDELOCK_KEY.
func ConfigAt(address, keyFile string) (Config, error) {
	config := defaultConfig()
	if config.KeyFile = keyFile; keyFile == "" {
		config.KeyFile = os.Getenv("TIDELOCK_KEY")
	}
	if config.KeyFile == "" {
		return Config{}, errors.New("tidelock: an address needs a key file; give one, or set TIDELOCK_KEY")
	}
	for _, one := range strings.Split(address, ",") {
		config.Proxies = append(config.Proxies, strings.TrimSpace(one))
	}
	return config, nil
}

// ConfigFromEnvironment finds the cluster as the command does: by TIDELOCK_CONFIG, or else TIDELOCK_ADDRESS.
func ConfigFromEnvironment() (Config, error) {
	if file, ok := os.LookupEnv("TIDELOCK_CONFIG"); ok {
		return LoadConfig(file)
	}
	if address, ok := os.LookupEnv("TIDELOCK_ADDRESS"); ok {
		return ConfigAt(address, "")
	}
	return Config{}, errors.New("tidelock: no cluster is named; set TIDELOCK_CONFIG or TIDELOCK_ADDRESS")
}

// LoadConfig reads the cluster's tidelock.toml, or a client's own short one.
// TIDELOCK_KEY, if it is set, takes the place of the file's client_key.
func LoadConfig(file string) (Config, error) {
	file, err := absolute(file, "configuration")
	if err != nil {
		return Config{}, fmt.Errorf("tidelock: %w", err)
	}
	var cluster struct {
		ClientKey           string `toml:"client_key"`
		Sequencers, Proxies []struct {
			ClientAddress string `toml:"client_address"`
		}
	}
	config := defaultConfig()
	if _, err := toml.DecodeFile(file, &cluster); err != nil {
		return Config{}, fmt.Errorf("tidelock: cannot use the configuration %s: %w", file, err)
	}
	if cluster.ClientKey == "" {
		return Config{}, fmt.Errorf("tidelock: the configuration %s lacks client_key", file)
	}
	config.KeyFile = cluster.ClientKey
	if key, ok := os.LookupEnv("TIDELOCK_KEY"); ok {
		config.KeyFile = key
	} else if !filepath.IsAbs(config.KeyFile) {
		folder, _ := filepath.Split(file)
		config.KeyFile = folder + config.KeyFile
	}
	for _, sequencer := range cluster.Sequencers {
		config.Sequencers = append(config.Sequencers, sequencer.ClientAddress)
	}
	for _, proxy := range cluster.Proxies {
		config.Proxies = append(config.Proxies, proxy.ClientAddress)
	}
	return config, nil
}

// absolute makes a name mean the same file after the process has changed its directory. Unlike
// filepath.Abs and Join, it leaves ".." to the kernel, which is right about it after a symbolic link.
func absolute(file, kind string) (string, error) {
	if file == "" {
		return "", fmt.Errorf("the name of the %s file is empty", kind)
	}
	if filepath.IsAbs(file) {
		return file, nil
	}
	folder, err := os.Getwd()
	if err == nil { // It may be $PWD, whose links may change.
		folder, err = filepath.EvalSymlinks(folder)
	}
	return folder + string(filepath.Separator) + file, err
}

// check validates the configuration and parses the frontends' addresses, the proxies' first. It
// resolves no name.
func (c Config) check() (frontends []hostPort, err error) {
	if len(c.Proxies)+len(c.Sequencers) == 0 {
		return nil, errors.New("the configuration needs the client_address of a proxy or a sequencer")
	}
	if c.RetryFor <= 0 || c.ResolveFor <= 0 {
		return nil, fmt.Errorf("RetryFor is %v and ResolveFor %v; both must be above zero", c.RetryFor, c.ResolveFor)
	}
	for _, text := range append(append([]string(nil), c.Proxies...), c.Sequencers...) {
		address, err := parseHostPort(text)
		if err != nil {
			return nil, err
		}
		frontends = append(frontends, address)
	}
	return frontends, nil
}

func (c Config) zone() string {
	if c.Zone == "" {
		return os.Getenv("TIDELOCK_ZONE")
	}
	return c.Zone
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
