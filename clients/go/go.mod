module tidelock

go 1.19

require (
	github.com/BurntSushi/toml v1.4.0
	golang.org/x/crypto v0.24.0
	golang.org/x/sys v0.21.0
)
