module tidelock/audit/holder

go 1.19

require tidelock v0.0.0

require (
	github.com/BurntSushi/toml v1.4.0 // indirect
	golang.org/x/crypto v0.24.0 // indirect
	golang.org/x/sys v0.21.0 // indirect
)

replace tidelock => ../../../../clients/go
