// How operators' commands learn a cluster's present members.
#pragma once

#include <optional>

#include "config/config.h"
#include "protocol/member_list.h"
#include "server/member.h"

namespace tidelock::server {

// The latest committed list that the servers in `file` know, or nothing if none answers. It takes
// one round trip if any does, and otherwise waits up to `for_names` for DNS. Throws Error if the
// cluster key cannot be read.
[[nodiscard]] std::optional<nopaxos::MemberList> committed_members(const config::Config& file,
                                                                   Duration for_names = 2s);

// `file` with the committed_members(), if those are newer.
[[nodiscard]] config::Config with_present_members(const config::Config& file,
                                                  Duration for_names = 2s);

// with_present_members(), and their moves. The result is for asking them, and not for a file.
[[nodiscard]] config::Config as_running(const config::Config& file);

// Whether a server that `file` lacks is known to have been removed, and is not just mistyped.
[[nodiscard]] bool was_removed(Member member, const config::Config& file);

// For `init` and `restore`, which make new clusters. Throws Error if the members have changed.
void require_founders(const config::Config& config);

}  // namespace tidelock::server
