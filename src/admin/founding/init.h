// Making a cluster. Nothing here overwrites keys or data, and each step may be repeated.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "config/config.h"
#include "net/descriptor.h"
#include "server/disk_options.h"
#include "server/home.h"

namespace tidelock::server {

// A cluster on 127.0.0.1 with its data beside `file`, on the first free ports from 7400.
[[nodiscard]] config::Config default_config(const config::Path& file, std::size_t proxies = 0);

// Gives the cluster in `file` that many proxies, on this machine. Throws Error, and changes
// nothing, if the cluster is running or if a person has edited the file.
void set_local_proxies(const config::Path& file, std::size_t count);
// Writes `config` over `file`. If the file was edited by hand, returns where its text is kept.
std::optional<config::Path> rewrite_config(const config::Path& file, const config::Config& config);

// Whether keys have been made in the same place before, even if they are gone.
[[nodiscard]] bool follows_another(const config::Config& config);
// The highest max_ttl that has been noted there, or zero. It proves nothing about other machines.
[[nodiscard]] leases::Millis earlier_max_ttl(const config::Config& config);
// Does nothing if the key's folder is read-only. Throws Error if it fails otherwise.
void note_max_ttl(const config::Config& config, leases::Millis ttl);
// For `--first`. Throws Error if follows_another().
void require_no_predecessor(const config::Config& config);

// Keeps any other `init` or `restore` of `file` waiting while the result lives, and no other
// command. Nothing if there is no such file. Throws Error if its own wait is too long.
[[nodiscard]] std::optional<net::Descriptor> lock_config(const config::Path& file);

// These return false if it was there already, and throw Error if they fail.
bool create_config(const config::Path& file, const config::Config& config);
// Unless founders are made with it, nobody need sit out the kFoundingWindow.
bool create_cluster_key(const config::Config& config, seal::Roles roles = seal::Roles::kWith,
                        bool with_founders = true);
// That key works only in a history that a founder begins.
bool create_client_key(const config::Config& config);
// For a restored cluster. It must not exist.
void create_successors_key(const config::Config& config, const std::vector<seal::KeyId>& former,
                           leases::Millis earlier_ttl);
// Unless some disk is a founder, the cluster first waits for `shorten-wait`. Only the run that has
// made the keys can know that nothing was granted under them. It makes founders by giving
// `before_keys`, a reading of now_counting_suspend().
bool create_disk(const config::Config& config, std::uint8_t replica, ByteView snapshot = {},
                 std::optional<Instant> before_keys = std::nullopt);
// A disk that is missing may only be mounted late, and a second set would know of no lease and no
// revoked key. So a note beside the cluster key says which disks have been made here.
[[nodiscard]] std::optional<std::string> objection_to_remaking(const config::Config& config,
                                                               std::uint8_t replica);
// At most this much is left of the kFoundingWindow, by this machine's date.
[[nodiscard]] Duration time_left_to_found(const seal::Keyring& keyring);
// A founder counts only while this holds, which it never does where no marker can be kept.
[[nodiscard]] bool is_known_unused(const config::Config& config, std::uint8_t replica);

// Adds the [predecessor] table of `config` to `file`, durably.
void record_predecessor(const config::Path& file, const config::Config& config);
// Has the cluster in `file` issue only tokens above `token`. Throws Error if it is too late.
void count_tokens_above(const config::Path& file, std::uint64_t token);

// Throws Error if the cluster may have begun. A whole set of fresh disks would begin it again,
// under the same keys but with no memory of its tokens.
void require_unborn(const config::Config& config);
[[nodiscard]] std::optional<std::string> objection_to_new_disks(const config::Config& config);

// Those whose addresses are this machine's.
[[nodiscard]] std::vector<unsigned> local_replicas(const config::Config& config);
// Throws Error unless they exist, and so does the key that was made for them.
void require_ready_for(const std::vector<unsigned>& replicas, const config::Config& config);
// For the commands that begin a log. Throws Error.
void require_no_halt(const config::Config& config);

}  // namespace tidelock::server
